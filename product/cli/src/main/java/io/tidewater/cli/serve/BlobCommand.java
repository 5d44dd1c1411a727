package io.tidewater.cli.serve;

import io.tidewater.blob.BlobServer;
import io.tidewater.blob.Https;
import io.tidewater.blob.Profile;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Secrets;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cluster.Services;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "blob",
        header = "Run the blob service, a stand-in for S3 that keeps its objects on disk.",
        footer = "tidewater blob --dir /tmp/bucket --listen 127.0.0.1:7599 --profile s3")
public final class BlobCommand extends Action {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where the objects are kept.")
    private Path dir;

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: 127.0.0.1:7499.")
    private String listen = "127.0.0.1:7499";

    @Option(
            names = "--profile",
            paramLabel = "NAME",
            description =
                    "The delays and faults to add: none, s3, s3-strict, s3-bad, false-200 or not-atomic. Default: none.")
    private Profile profile = Profile.NONE;

    @Option(
            names = "--secret-key-file",
            paramLabel = "FILE",
            description = "Holds the key that requests must be signed with. Or set TIDEWATER_BLOB_SECRET_KEY."
                    + " Listening anywhere but on loopback needs one.")
    private @Nullable Path secretKeyFile;

    @Option(
            names = "--no-sync",
            description = "Do not wait for the disk. For benchmarks: a power loss may ruin every object.")
    private boolean unsynced;

    @ArgGroup(exclusive = false)
    private @Nullable TlsFlags tls;

    private static final class TlsFlags {
        @Option(
                names = "--tls-listen",
                required = true,
                paramLabel = "HOST:PORT",
                description = "A second port, with TLS.")
        private String listen = "";

        @Option(names = "--tls-cert", required = true, paramLabel = "FILE", description = "Its PEM certificate chain.")
        private Path certificate = Path.of("");

        @Option(names = "--tls-key", required = true, paramLabel = "FILE", description = "Its PEM private key.")
        private Path key = Path.of("");
    }

    @Override
    public Exit run(Terminal terminal) throws IOException {
        Https https = tls == null ? null : new Https(address("--tls-listen", tls.listen), tls.certificate, tls.key);
        String secretKey = Secrets.read(secretKeyFile, "TIDEWATER_BLOB_SECRET_KEY", terminal);
        Services.runBlob(
                BlobServer.start(dir, address("--listen", listen), https, profile, secretKey, !unsynced),
                url -> report(terminal, Map.of("ready", true, "url", url), "ready at " + url));
        return Exit.DONE;
    }

    private InetSocketAddress address(String flag, String text) {
        if (!text.matches("([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+]):\\d{1,5}")) {
            throw badUsage("write " + flag + " as HOST:PORT, such as 127.0.0.1:7499");
        }
        return Services.socketAddress(text);
    }
}
