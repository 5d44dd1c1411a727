package io.tidewater.client;

import io.tidewater.api.scan.FileSource;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** The settings that the environment gives, under the same names as for Python and the command line. An empty one is not set. */
final class Variables {
    static final Variables OF_PROCESS = new Variables(System.getenv());

    private final Map<String, String> values;

    private Variables(Map<String, String> values) {
        this.values = values;
    }

    String url() {
        return find("TIDEWATER_URL").orElse("http://127.0.0.1:7400");
    }

    Optional<String> token() {
        return find("TIDEWATER_TOKEN").map(String::strip);
    }

    Optional<Path> tokenFile() {
        return find("TIDEWATER_TOKEN_FILE").map(Path::of);
    }

    Optional<Path> caFile() {
        return find("TIDEWATER_CA_FILE").map(Path::of);
    }

    Optional<String> zone() {
        return find("TIDEWATER_ZONE");
    }

    FileSource files() {
        return find("TIDEWATER_FILES").map(FileSource::parse).orElse(FileSource.STORE);
    }

    private Optional<String> find(String name) {
        return Optional.ofNullable(values.get(name)).filter(value -> !value.isBlank());
    }
}
