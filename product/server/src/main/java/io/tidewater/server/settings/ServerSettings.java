package io.tidewater.server.settings;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.core.memory.NodeMemory;
import io.tidewater.core.runtime.Settings;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeSet;

/** The value of every setting, and where it came from. Each value was parsed once when this was made. */
public final class ServerSettings {
    /** Later sources beat earlier ones. */
    public enum Source {
        DEFAULT,
        FILE,
        VARIABLE,
        FLAG
    }

    /** A setting's value as text, which is empty when it is unset. No setting holds a secret. */
    public record Effective(Setting<?> setting, String value, Source source) {}

    private final Map<String, Effective> values = new LinkedHashMap<>();

    private ServerSettings() {}

    /**
     * A flag beats a {@code TIDEWATER_*} variable, which beats the config file, which beats the default. An unknown key
     * or a bad value fails as {@link ErrorCode#BAD_REQUEST}.
     */
    public static ServerSettings resolve(Map<String, String> flags, Map<String, String> environment) {
        var settings = new ServerSettings();
        Options.ALL.forEach(setting ->
                settings.values.put(setting.key(), new Effective(setting, setting.defaultText(), Source.DEFAULT)));
        for (var setting : Options.ALL) {
            // Other TIDEWATER_* variables belong to clients, so an unknown one is no error.
            String value = environment.getOrDefault(setting.variable(), "");
            if (!value.isEmpty()) {
                settings.set(setting.key(), value, Source.VARIABLE, setting.variable());
            }
        }
        flags.forEach((key, value) -> settings.set(key, value, Source.FLAG, "--" + key));
        settings.find(Options.CONFIG).ifPresent(settings::readFile);
        settings.fitDefaultsToStore();
        return settings;
    }

    /** A suspected node writes its heartbeat six times in each failure timeout, and Google takes one write a second to a key. */
    private void fitDefaultsToStore() {
        if (find(Options.STORE).filter(store -> store.startsWith("gs://")).isPresent()) {
            set("failure-timeout", "7s", Source.DEFAULT, "the default on Google Cloud Storage");
        }
    }

    /** The value of a setting that has a default or is required. */
    public <T> T get(Setting<T> setting) {
        return find(setting)
                .orElseThrow(() -> invalid("set --" + setting.key() + " or " + setting.variable() + ": write "
                        + setting.kind().expected()));
    }

    public <T> Optional<T> find(Setting<T> setting) {
        return Optional.ofNullable(values.get(setting.key()))
                .map(Effective::value)
                .filter(text -> !text.isEmpty())
                .or(() -> Sizing.of(setting.key(), Runtime.getRuntime().maxMemory(), this::directory)
                        .map(Kind.SIZE.printer()))
                .map(setting.kind().parser());
    }

    private Path directory() {
        return find(Options.DIR).orElseGet(() -> Path.of(System.getProperty("user.home"), ".cache"));
    }

    /** The settings that the protocol takes. Fails if they contradict each other. */
    public Settings protocol() {
        return ProtocolOptions.build(this);
    }

    /** Fresh pools of the sizes that these settings give. Fails if they cannot fit this process's heap. */
    public NodeMemory memory() {
        return new NodeMemory(new MemoryUse.Sizes(
                Runtime.getRuntime().maxMemory(),
                protocol().memoryBytes(),
                get(Options.REQUEST_MEMORY),
                get(Options.METADATA_MEMORY)));
    }

    /** Every setting, in the order of {@link Options#ALL}. */
    public List<Effective> effective() {
        return List.copyOf(values.values());
    }

    /** The failure for settings that a node cannot start with. */
    public static TidewaterException invalid(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }

    /** The text of a file that a setting names, without the byte order mark that some editors put first. */
    public static String readText(Path file) {
        try {
            return Files.readString(file).replaceFirst("^\uFEFF", "");
        } catch (IOException e) {
            throw invalid(
                    "cannot read " + file + " as UTF-8 text: " + e.getClass().getSimpleName());
        }
    }

    private void readFile(Path file) {
        var lines = new Properties();
        try {
            lines.load(new StringReader(readText(file)));
        } catch (IOException | IllegalArgumentException e) {
            throw invalid("cannot read " + file + ": " + e.getMessage());
        }
        for (String key : new TreeSet<>(lines.stringPropertyNames())) {
            set(key, lines.getProperty(key), Source.FILE, key + " in " + file);
        }
    }

    private void set(String key, String text, Source source, String origin) {
        Effective current = values.get(key);
        if (current == null) {
            String hint = Spelling.nearest(key, values.keySet())
                    .map(nearest -> " Did you mean \"" + nearest + "\"?")
                    .orElse("");
            throw invalid(origin + " is not a setting." + hint);
        }
        Kind<?> kind = current.setting().kind();
        try {
            var _ = kind.parser().apply(text.strip());
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw invalid(origin + " has a bad value: write " + kind.expected());
        }
        if (source.compareTo(current.source()) >= 0) {
            values.put(key, new Effective(current.setting(), text.strip(), source));
        }
    }
}
