package io.tidewater.spark;

import io.tidewater.engine.Target;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.StreamingQuery;

/**
 * Tells a replay of a query's epoch from another epoch with the same number.
 *
 * <p>Spark fixes an epoch's offsets and its time in a file before it runs it. A replay uses that file, whereas a copy of the
 * folder, or one that has lost the file, writes another. Spark gives a sink no other way to tell these apart.
 *
 * @param input a digest of that file
 * @param folder a digest of the checkpoint folder's path
 */
record EpochOrigin(String input, String folder) {
    static EpochOrigin read(String checkpointFolder, long epoch) {
        var path = new Path(checkpointFolder);
        try {
            FileSystem files = filesOf(path);
            try (InputStream in = files.open(new Path(path, "offsets/" + epoch))) {
                return new EpochOrigin(
                        digestOf(in.readAllBytes()),
                        digestOf(files.makeQualified(path).toString().getBytes(StandardCharsets.UTF_8)));
            }
        } catch (FileNotFoundException missing) {
            throw Target.refusal(checkpointFolder + " is not the checkpoint folder of a query that has begun the batch "
                    + epoch + ", since it has no file offsets/" + epoch);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** The query that is running with this checkpoint folder, if the default session has started it. */
    static Optional<StreamingQuery> runningIn(String checkpointFolder) {
        var path = new Path(checkpointFolder, "metadata");
        try (InputStream in = filesOf(path).open(path)) {
            String metadata = new String(in.readAllBytes(), StandardCharsets.UTF_8);
            SparkSession session = SparkSession.getDefaultSession().getOrElse(SparkSession::active);
            return Stream.<StreamingQuery>of(session.streams().active())
                    .filter(query -> metadata.contains(query.id().toString()))
                    .findFirst();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static FileSystem filesOf(Path path) throws IOException {
        return path.getFileSystem(SparkSession.active().sessionState().newHadoopConf());
    }

    private static String digestOf(byte[] bytes) {
        return UUID.nameUUIDFromBytes(bytes).toString();
    }
}
