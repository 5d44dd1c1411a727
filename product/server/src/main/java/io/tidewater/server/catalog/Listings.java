package io.tidewater.server.catalog;

import com.fasterxml.jackson.databind.node.NullNode;
import io.tidewater.api.table.TableName;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Parameters;
import io.tidewater.server.tables.ClientLogic;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The catalog's namespaces and their tables. A namespace has one level, and exists while it has a table. */
final class Listings {
    private static final int DEFAULT_PAGE = 1000;

    /** The names wanted: those after a page token, which is the last name of the page before. */
    private record Paging(Optional<String> after, int size) {
        /** The specification asks for everything at once unless there is a token, which may be empty. */
        static Paging of(Parameters query) {
            Optional<String> token = query.text("pageToken");
            long size = query.number("pageSize", 1, Integer.MAX_VALUE).orElse((long) DEFAULT_PAGE);
            return new Paging(token.filter(text -> !text.isEmpty()), (int)
                    Math.min(token.isEmpty() ? Long.MAX_VALUE : size, Integer.MAX_VALUE - 1));
        }

        /** {@code found} has more than a page if there is a next one. */
        Answer answer(String field, List<String> found, Function<String, Object> shape) {
            var body = new LinkedHashMap<String, Object>();
            body.put(field, found.stream().limit(size).map(shape).toList());
            body.put("next-page-token", found.size() > size ? found.get(size - 1) : NullNode.getInstance());
            return Answer.json(body);
        }
    }

    private final ClientLogic client;

    Listings(ClientLogic client) {
        this.client = client;
    }

    Answer namespaces(Exchange exchange) {
        var paging = Paging.of(exchange.parameters());
        String parent = exchange.parameters().text("parent").orElse("");
        if (!parent.isEmpty() && !exists(exchange, parent)) {
            return CatalogErrors.noSuchNamespace(parent);
        }
        List<String> found = parent.isEmpty()
                ? exchange.await(
                        client.tables(exchange).listNamespaces(paging.after().orElse(null), paging.size() + 1))
                : List.of();
        return paging.answer("namespaces", found, List::of);
    }

    Answer namespace(Exchange exchange) {
        String namespace = exchange.parameters().path("namespace");
        if (!exists(exchange, namespace)) {
            return CatalogErrors.noSuchNamespace(namespace);
        }
        return exchange.method().equals("HEAD")
                ? Answer.NO_CONTENT
                : Answer.json(Map.of("namespace", List.of(namespace), "properties", Map.of()));
    }

    Answer tables(Exchange exchange) {
        String namespace = exchange.parameters().path("namespace");
        var paging = Paging.of(exchange.parameters());
        if (paging.after().isPresent() && !exists(exchange, namespace)) {
            return CatalogErrors.noSuchNamespace(namespace);
        }
        TableName after =
                paging.after().map(name -> new TableName(namespace, name)).orElse(null);
        List<TableName> found = list(exchange, namespace, after, paging.size() + 1);
        if (found.isEmpty() && after == null) {
            return CatalogErrors.noSuchNamespace(namespace);
        }
        return paging.answer(
                "identifiers",
                found.stream().map(TableName::name).toList(),
                name -> Map.of("namespace", List.of(namespace), "name", name));
    }

    private boolean exists(Exchange exchange, String namespace) {
        return !list(exchange, namespace, null, 1).isEmpty();
    }

    private List<TableName> list(Exchange exchange, @Nullable String namespace, @Nullable TableName after, int limit) {
        return exchange.await(client.tables(exchange).list(namespace, null, after, limit));
    }
}
