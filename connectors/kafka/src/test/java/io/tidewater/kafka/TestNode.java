package io.tidewater.kafka;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.blob.BlobServer;
import io.tidewater.blob.Profile;
import io.tidewater.client.Tidewater;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import io.tidewater.server.NodeServer;
import io.tidewater.server.settings.ServerSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** A real node in this process, with its blob service and a client. */
record TestNode(BlobServer blob, NodeServer server, Tidewater client) implements AutoCloseable {
    static final String ADMIN = "admin-0123456789abcdef";

    /** It may do anything in the namespace {@code owned}, and nothing elsewhere. */
    static final String OWNER = "owner-0123456789abcdef";

    /** It may write in the namespace {@code written}, and read everywhere. */
    static final String WRITER = "write-0123456789abcdef";

    static TestNode start(Path dir) throws IOException {
        System.setProperty("aws.accessKeyId", "acceptance");
        System.setProperty("aws.secretAccessKey", "not-a-secret");
        var blob = BlobServer.start(
                dir.resolve("blob"), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Profile.NONE, null);
        String tokens = "node * node-0123456789abcdef\nadmin * %s\nadmin owned %s\nwrite written %3$s\nread * %3$s\n"
                .formatted(ADMIN, OWNER, WRITER);
        var flags = Map.of(
                "tokens-file", Files.writeString(dir.resolve("tokens"), tokens).toString(),
                "store", "s3://lake/kafka",
                "endpoint", blob.endpoint().toString(),
                "listen", "127.0.0.1:0",
                "dir", dir.resolve("node").toString(),
                "shards", "1",
                "shards-per-node", "0",
                "gather", "5ms");
        var server = NodeServer.start(ServerSettings.resolve(flags, Map.of()));
        return new TestNode(
                blob,
                server,
                Tidewater.builder(server.address())
                        .token(ADMIN)
                        .connectTimeout(null)
                        .build());
    }

    String address() {
        return server.address();
    }

    /** Fences the table's writers. Running the result makes the table anew with today's rows and cursors, as a restore does. */
    Runnable backUp(String table) {
        var cursors = new HashMap<String, String>();
        for (StreamState stream : client.listStreams(table)) {
            cursors.put(stream.name(), open(table, stream.name()).cursor());
        }
        RowBatch rows = client.scan(table).readAll();
        TableDefinition model = client.describeTable(table);
        return () -> {
            client.dropTable(table);
            if (model.primaryKey() == null) {
                client.createTable(table, rows.schema().toString());
            } else {
                client.await(client.async().tables().createLike(model.name(), model, null, null));
            }
            client.await(open(table, "restored").append(rows));
            cursors.forEach((stream, cursor) -> client.await(open(table, stream).saveCursor(cursor)));
        };
    }

    StreamWriter open(String table, String stream) {
        return client.await(
                client.async().streams().open(client.describeTable(table), stream, StreamOptions.defaults()));
    }

    @Override
    public void close() throws IOException {
        client.close();
        server.close();
        blob.close();
    }
}
