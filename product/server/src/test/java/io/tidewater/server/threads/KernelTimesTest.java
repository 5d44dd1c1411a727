package io.tidewater.server.threads;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.ProcessorTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelTimesTest {
    @TempDir
    Path folder;

    @Test
    void givesTheMeanCoresWorkAndWhatItsHostWithheld() throws IOException {
        assertThat(read("""
                        cpu  400 100 200 9000 500 40 60 600 30 0
                        cpu0 300 100 100 4000 500 40 60 200 30 0
                        cpu1 100 0 100 5000 0 0 0 400 0 0
                        intr 12 3
                        """)).isEqualTo(new ProcessorTime(Duration.ofSeconds(4), Duration.ofSeconds(3), Duration.ZERO));
    }

    @Test
    void anAccountThatIsMissingOrOfAnotherFormShowsNothing() throws IOException {
        assertThat(KernelTimes.read(folder.resolve("missing"))).isEqualTo(ProcessorTime.NONE);
        for (String text : new String[] {"", "cpu 1 2 3 4\ncpu0 1 2 3 4\n", "cpu many\ncpu0 many\n"}) {
            assertThat(read(text)).isEqualTo(ProcessorTime.NONE);
        }
    }

    private ProcessorTime read(String text) throws IOException {
        return KernelTimes.read(Files.writeString(folder.resolve("stat"), text));
    }
}
