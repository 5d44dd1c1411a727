package io.tidewater.server.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.runtime.Settings;
import io.tidewater.server.settings.ServerSettings.Effective;
import io.tidewater.server.settings.ServerSettings.Source;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerSettingsTest {
    @TempDir
    Path dir;

    @Test
    void aFlagBeatsAVariableBeatsTheFileBeatsTheDefault() throws IOException {
        Path file = Files.writeString(
                dir.resolve("node.conf"), "\uFEFFworkers = 1\r\n\r\n# note\r\nshards: 2 \r\nmerge-age=90S\r\n");

        var settings = ServerSettings.resolve(
                Map.of("workers", "30"),
                Map.of(
                        "TIDEWATER_WORKERS",
                        "10",
                        "TIDEWATER_SHARDS",
                        "20",
                        "TIDEWATER_CONFIG",
                        file.toString(),
                        "TIDEWATER_URL",
                        "for clients"));

        assertThat(settings.protocol())
                .isEqualTo(Settings.builder()
                        .workers(30)
                        .memoryBytes(Runtime.getRuntime().maxMemory() / 5)
                        .shards(20)
                        .mergeAge(Duration.ofSeconds(90))
                        .build());
        assertThat(settings.effective())
                .filteredOn(each -> List.of("workers", "shards", "gather", "merge-age")
                        .contains(each.setting().key()))
                .extracting(Effective::source)
                .containsExactly(Source.FLAG, Source.VARIABLE, Source.DEFAULT, Source.FILE);
    }

    @Test
    void everySettingOfTheProtocolIsInTheTable() {
        assertThat(ProtocolOptions.settings()).hasSize(Settings.class.getRecordComponents().length);
        assertThat(ServerSettings.resolve(Map.of("row-memory", "2GiB"), Map.of())
                        .protocol())
                .isEqualTo(Settings.defaults());
    }

    @Test
    void theDefaultHeapHasRoomForAPackIntervalOfTheReferenceLoad() {
        assertThat(Sizing.of("row-memory", 6656L << 20, () -> dir)).contains(2L << 30);
        assertThat(Sizing.of("row-memory", 1000L << 20, () -> dir)).contains(200L << 20);
        assertThat(Sizing.of("row-memory", 20L << 30, () -> dir)).contains(4L << 30);
    }

    @Test
    void budgetsFollowTheHeapAndTheCacheFollowsTheDisk() {
        var settings = ServerSettings.resolve(
                Map.of("dir", dir.resolve("not/made/yet").toString(), "metadata-memory", "1MiB"), Map.of());

        assertThat(settings.get(Options.REQUEST_MEMORY))
                .isEqualTo(Runtime.getRuntime().maxMemory() / 32);
        assertThat(settings.get(Options.METADATA_MEMORY)).isEqualTo(1 << 20);
        assertThat(settings.get(Options.CACHE_SIZE)).isBetween(1L, dir.toFile().getTotalSpace() / 2);
    }

    @Test
    void workersGrowWithTheClusterUnlessTheyAreSet() {
        Settings unset = ServerSettings.resolve(Map.of(), Map.of()).protocol();
        assertThat(Stream.of(1, 3, 30).map(unset::workersAmong)).containsExactly(64, 64, 640);
        assertThat(ServerSettings.resolve(Map.of("workers", "64"), Map.of())
                        .protocol()
                        .workersAmong(30))
                .isEqualTo(64);
    }

    @Test
    void anUnknownKeySuggestsTheNearest() throws IOException {
        Path file = Files.writeString(dir.resolve("node.conf"), "cache_size = 1GiB");

        assertThatThrownBy(() -> ServerSettings.resolve(Map.of("config", file.toString()), Map.of()))
                .hasMessageContainingAll("cache_size in " + file, "Did you mean \"cache-size\"?");
    }

    @Test
    void aBadValueSaysWhatToWriteAndIsNotRepeated() {
        Map.of(
                        "url-life",
                        "8d",
                        "gather",
                        "100",
                        "cache-size",
                        "99999999999TiB",
                        "workers",
                        "-7",
                        "listen",
                        "nowhere",
                        "endpoint",
                        "http://me:secret@host")
                .forEach((key, value) -> assertThatThrownBy(() -> ServerSettings.resolve(Map.of(key, value), Map.of()))
                        .hasMessageStartingWith("--" + key + " has a bad value: write ")
                        .hasMessageNotContaining(value));
    }

    /** Timers count nanoseconds, of which a long holds 292 years. */
    @Test
    void aDurationThatMeansNeverCountsAsACentury() {
        Settings protocol = ServerSettings.resolve(Map.of("sweep-interval", "999999d"), Map.of())
                .protocol();

        assertThat(protocol.sweepInterval()).isEqualTo(Duration.ofDays(36_500));
        assertThatThrownBy(() -> ServerSettings.resolve(Map.of("failure-timeout", "999999d"), Map.of())
                        .protocol())
                .hasMessageContaining("30 days");
    }
}
