package io.tidewater.server.console;

import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import java.util.ArrayList;
import java.util.List;

/** The console's files. They hold no data, so they need no token: the page asks for one, and sends it to the API. */
public final class Console {
    private Console() {}

    public static List<Endpoint> endpoints() {
        var endpoints = new ArrayList<Endpoint>();
        for (String path : List.of("/", "/console", "/console/")) {
            endpoints.add(file(path, "index.html", "text/html"));
        }
        endpoints.add(file("/console/console.css", "console.css", "text/css"));
        endpoints.add(file("/console/icon.svg", "icon.svg", "image/svg+xml"));
        for (String script :
                List.of("console.js", "nodes.js", "page.js", "plots.js", "tables.js", "top.js", "usage.js")) {
            endpoints.add(file("/console/" + script, script, "text/javascript"));
        }
        return endpoints;
    }

    private static Endpoint file(String path, String name, String type) {
        Answer answer = Answer.resource(Console.class, name, type + "; charset=utf-8");
        return Endpoint.of("GET", path, exchange -> exchange.answer(answer)).withoutToken();
    }
}
