package io.tidewater.server;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Zstandard, epoll, BoringSSL and the RSA signer are each unpacked from a jar, loaded and deleted. */
final class NativeLibraries {
    private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);
    private static final long ROOM_BYTES = 32 << 20;
    private static final List<String> FOLDER_PROPERTIES =
            List.of("ZstdTempFolder", "io.netty.native.workdir", "com.amazon.corretto.crypto.provider.tmpdir");

    private NativeLibraries() {}

    /** Has them unpacked in {@code spare} if they cannot be loaded from the temporary folder. Call it before any is used. */
    static void findRoom(Path spare) {
        var temporary = new File(System.getProperty("java.io.tmpdir"));
        File folder = spare.toAbsolutePath().toFile();
        if (!suits(temporary) && (folder.mkdirs() || folder.exists()) && suits(folder)) {
            LOG.warn(
                    "The temporary folder {} is full, read-only or mounted noexec, so libraries are unpacked in {}",
                    temporary,
                    folder);
            FOLDER_PROPERTIES.forEach(name -> System.getProperties().putIfAbsent(name, folder.getPath()));
        }
    }

    private static boolean suits(File folder) {
        if (folder.getUsableSpace() < ROOM_BYTES) {
            return false;
        }
        try {
            File probe = File.createTempFile("tidewater-", ".probe", folder);
            // On a noexec mount, a file that has the permission is still not executable.
            boolean runs = probe.setExecutable(true) && probe.canExecute();
            return probe.delete() && runs;
        } catch (IOException unwritable) {
            return false;
        }
    }
}
