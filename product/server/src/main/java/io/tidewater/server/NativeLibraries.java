package io.tidewater.server;

import java.io.File;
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

    /** Has them unpacked in {@code spare} if the temporary folder has no room. Call it before any is used. */
    static void findRoom(Path spare) {
        var temporary = new File(System.getProperty("java.io.tmpdir"));
        File folder = spare.toAbsolutePath().toFile();
        if (!hasRoom(temporary) && (folder.mkdirs() || folder.exists()) && hasRoom(folder)) {
            LOG.warn(
                    "The temporary folder {} is full or takes no writes, so libraries are unpacked in {}",
                    temporary,
                    folder);
            FOLDER_PROPERTIES.forEach(name -> System.getProperties().putIfAbsent(name, folder.getPath()));
        }
    }

    private static boolean hasRoom(File folder) {
        return folder.isDirectory() && folder.canWrite() && folder.getUsableSpace() >= ROOM_BYTES;
    }
}
