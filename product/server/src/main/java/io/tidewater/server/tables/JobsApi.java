package io.tidewater.server.tables;

import static io.tidewater.server.http.Handler.waiting;

import io.tidewater.api.job.JobName;
import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.Part;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.job.JobHandle;
import io.tidewater.client.job.Jobs;
import io.tidewater.server.calls.LargeReplies;
import io.tidewater.server.calls.StrictReader;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The routes that open, commit, list and forget jobs. A job stages its rows as parts, like a transaction's tasks. */
public final class JobsApi {
    private static final String JOB = "/v1/jobs/{job}";

    record ToOpen(List<TableName> inputs) {}

    /** @param outputs each table's parts */
    record ToCommit(String handle, Map<String, List<String>> outputs) {}

    record Committed(long commits) {}

    private final ClientLogic client;

    public JobsApi(ClientLogic client) {
        this.client = client;
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("GET", "/v1/jobs", LargeReplies.reading(this::list)),
                Endpoint.of("GET", JOB, waiting(this::describe)),
                Endpoint.of("POST", JOB + "/open", waiting(this::open)),
                Endpoint.of("POST", JOB + "/commit", waiting(this::commit)),
                Endpoint.of("DELETE", JOB, waiting(exchange -> forget(exchange, null))),
                Endpoint.of(
                        "DELETE",
                        JOB + "/tables/{table}",
                        waiting(exchange ->
                                forget(exchange, exchange.parameters().table()))));
    }

    private Answer list(Exchange exchange) {
        String namespace =
                exchange.parameters().only("namespace").text("namespace").orElse(null);
        return Answer.json(new Reply.Jobs(exchange.await(jobs(exchange).list(namespace))));
    }

    private Answer describe(Exchange exchange) {
        return Answer.json(exchange.await(jobs(exchange).describe(JobName.parse(nameIn(exchange)))));
    }

    private Answer open(Exchange exchange) {
        ToOpen body = StrictReader.JSON.read(exchange.takeBody(), ToOpen.class);
        return Answer.json(exchange.await(jobs(exchange).open(nameIn(exchange), body.inputs()))
                .shown());
    }

    private Answer commit(Exchange exchange) {
        ToCommit body = StrictReader.JSON.read(exchange.takeBody(), ToCommit.class);
        var parts = new HashMap<TableName, List<Part>>();
        body.outputs()
                .forEach((table, texts) -> parts.put(
                        TableName.parse(table), texts.stream().map(Part::parse).toList()));
        var handle = JobHandle.parse(body.handle(), nameIn(exchange));
        return Answer.json(new Committed(exchange.await(jobs(exchange).commit(handle, parts))));
    }

    private Answer forget(Exchange exchange, @Nullable TableName only) {
        return Answer.json(exchange.await(jobs(exchange).forget(JobName.parse(nameIn(exchange)), only)));
    }

    private static String nameIn(Exchange exchange) {
        return exchange.parameters().only().path("job");
    }

    private Jobs jobs(Exchange exchange) {
        return new Jobs(client.caller(exchange), client.scheduler(), client.checkpoints(exchange));
    }
}
