package io.tidewater.server;

import static io.tidewater.server.TestCluster.eventually;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.wire.Wire;
import io.tidewater.blob.Ports;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Headless Chromium, driven by the few WebDriver requests that the console's test needs. */
final class Browser implements AutoCloseable {
    private final Process driver;
    private final Http http;
    private final String session;

    /** Skips the test where there is no ChromeDriver on the PATH. */
    Browser(Path profile) throws IOException {
        Optional<Path> program = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> Path.of(folder, "chromedriver"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(program.isPresent(), "needs Chromium and chromedriver");
        int port = Ports.free();
        driver = new ProcessBuilder(program.orElseThrow().toString(), "--port=" + port, "--silent").start();
        http = new Http("http://127.0.0.1:" + port);
        try {
            eventually("ChromeDriver listens", this::driverIsReady);
            var options = Map.of("goog:chromeOptions", Map.of("args", flags(profile)));
            session = "/session/"
                    + command("/session", Map.of("capabilities", Map.of("alwaysMatch", options)))
                            .path("sessionId")
                            .asText();
        } catch (RuntimeException | AssertionError e) {
            driver.destroy();
            throw e;
        }
    }

    void open(String url) {
        command(session + "/url", Map.of("url", url));
    }

    void type(String selector, String text) {
        command(find(selector) + "/value", Map.of("text", text));
    }

    void click(String selector) {
        command(find(selector) + "/click", Map.of());
    }

    /** The visible text of everything that the selector matches, a line each. */
    String text(String selector) {
        String script =
                "return [...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility()).map(e => e.innerText).join('\\n')";
        return command(session + "/execute/sync", Map.of("script", script, "args", List.of(selector)))
                .asText();
    }

    void awaitText(String selector, String part) {
        eventually(selector + " shows " + part, () -> text(selector).contains(part));
    }

    @Override
    public void close() {
        try {
            http.send("DELETE", session, "");
        } finally {
            driver.destroy();
        }
    }

    private String find(String selector) {
        JsonNode found = command(session + "/element", Map.of("using", "css selector", "value", selector));
        return session + "/element/" + found.elements().next().asText();
    }

    private JsonNode command(String path, Object body) {
        return http.post(path, Wire.JSON.valueToTree(body).toString()).ok().path("value");
    }

    private boolean driverIsReady() {
        try {
            return http.get("/status").status() == 200;
        } catch (UncheckedIOException notYet) {
            return false;
        }
    }

    private static List<String> flags(Path profile) {
        var flags = new ArrayList<>(List.of(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + profile));
        if ("root".equals(System.getProperty("user.name"))) {
            // Chromium will not start as root with its sandbox.
            flags.add("--no-sandbox");
        }
        return flags;
    }
}
