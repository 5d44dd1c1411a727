package io.tidewater.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.bench.Workloads;
import io.tidewater.bench.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
    private static final Path STANDARD = Path.of("../../workloads");

    @TempDir
    Path dir;

    @Test
    void everyStandardWorkloadIsValid() throws IOException {
        try (Stream<Path> files = Files.list(STANDARD)) {
            List<Path> workloads =
                    files.filter(file -> file.toString().endsWith(".json")).toList();
            assertThat(workloads)
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(file)
                            .hasFileName(
                                    WorkloadFile.read(file, null).workload().name() + ".json"));
        }
    }

    @Test
    void theFullWorkloadIsAsLargeAsItSays() {
        var plan =
                new Plan(WorkloadFile.read(STANDARD.resolve("full.json"), null).workload());

        assertThat(plan.tables()).hasSize(30_000);
        assertThat(plan.jobs()).hasSize(6_000);
        assertThat(plan.arrivals()).hasSize(2_000);
        assertThat(plan.totalRows()).isCloseTo(260_000_000, withinPercentage(0.001));
    }

    @Test
    void aReplacedSeedTravelsWithTheJson() {
        WorkloadFile file = WorkloadFile.read(STANDARD.resolve("small.json"), 99L);

        assertThat(file.workload().seed()).isEqualTo(99);
        assertThat(WorkloadFile.parse(file.json()).workload()).isEqualTo(file.workload());
    }

    @Test
    void aByteOrderMarkAndWindowsLineEndsChangeNothing() throws IOException {
        Path small = STANDARD.resolve("small.json");
        Path saved = Files.writeString(
                dir.resolve("saved.json"), "\ufeff" + Files.readString(small).replace("\n", "\r\n"));

        assertThat(WorkloadFile.read(saved, null)).isEqualTo(WorkloadFile.read(small, null));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                         | the file must be an object
            {"format": 1,              | not valid JSON at line 1
            {"format": 1, "format": 1} | Duplicate field 'format'
            {"format": 1} {}           | not valid JSON
            {"format": 2, "new": true} | format must be 1
            {"format": 1}              | the file lacks the key "duration_s"
            """)
    void aDamagedFileIsRefusedByName(String text, String message) throws IOException {
        Path file = Files.writeString(dir.resolve("mine.json"), text);

        assertThatThrownBy(() -> WorkloadFile.read(file, null)).hasMessageContainingAll("mine.json", message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'node': 3                                         | unknown key "node"
            'nodes': 2.5                                      | nodes must be a whole number from 1
            'nodes': '3'                                      | nodes must be a whole number
            'warmup_s': 10                                    | warmup_s must be less than duration_s
            'blob': 'S3'                                      | blob must be one of none, s3, s3-strict, s3-bad
            'drain_s': null                                   | drain_s must be a number
            'groups': []                                      | shares that add up to 1
            'reads': [{'per_s': 1, 'pick': 'distinct'}]       | reads[0].pick must be one of uniform, traffic
            'reads': [{'per_s': 1, 'pick': 'uniform', 'group': 'all'}]    | group "all", which does not exist
            'reads': [{'per_s': 1, 'pick': 'uniform', 'last_s': 'all'}]   | reads[0].last_s must be a number
            'rate_changes': [{'at_s': 1, 'for_s': 1, 'factor': -1}]       | factor must be a number from 0
            'rate_changes': [{'at_s': 1, 'every_s': 0, 'for_s': 1, 'factor': 1}]              | every_s must be a number from 0.001
            'checkpoints': [{'at_s': 1, 'count': 1, 'pick': 'uniform', 'tables_each': [1, 5]}] | from 1 to 4, not 5
            'checkpoints': [{'at_s': 1, 'count': 1, 'pick': 'uniform', 'tables_each': [2, 1]}] | must be a range
            'checkpoints': [{'at_s': 0, 'every_s': 0.01, 'count': 1000000, 'pick': 'uniform'}] | the limit is 10000000
            'faults': [{'at_s': 1, 'kind': 'kill', 'node': 3, 'for_s': 1}]                     | from 0 to 2, not 3
            'faults': [{'at_s': 1, 'kind': 'kill', 'node': 'owner:hot', 'for_s': 1}]           | group "hot"
            'faults': [{'at_s': 1, 'kind': 'kill', 'node': [], 'for_s': 1}]                    | or a list of indexes
            'faults': [{'at_s': 1, 'kind': 'kill', 'node': 0, 'for_s': 1, 'loss': 0.1}]        | unknown key "loss"
            'faults': [{'at_s': 1, 'kind': 'crawl', 'node': 0, 'for_s': 1, 'stop_ms': 5}]      | lacks the key "run_ms"
            'faults': [{'at_s': 1, 'kind': 'link', 'node': 0, 'for_s': 1, 'loss': 1}]          | from 0 to 0.9
            'faults': [{'at_s': 1, 'kind': 'join', 'node': [0, 1, 2]}]                         | leave one to begin with
            'faults': [{'at_s': 10, 'kind': 'join', 'node': 1}]                                | less than duration_s
            """)
    void aMistakeIsNamedWithItsPlace(String keys, String message) {
        assertRefused(Workloads.json(keys, ""), message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'name': 'web.clicks'                                       | cannot start a table's name
            'share': 0                                                 | has jobs, but its share is 0
            'jobs': {'count': 2, 'flush_ms': 1, 'writers_per_table': 3} | writers_per_table must be a whole number from 1 to 2
            'columns': [{'name': 'a', 'type': 'text'}]                 | columns[0].type must be one of
            'columns': [{'name': 'a', 'type': 'double', 'gen': 'zipf'}] | gen must be one of uniform
            'columns': [{'name': 'a', 'type': 'string', 'gen': 'text'}] | lacks the key "len"
            'columns': [{'name': 'a', 'type': 'uuid', 'gen': 'random', 'len': [1, 2]}]                   | unknown key "len"
            'columns': [{'name': 'row_id', 'type': 'int', 'gen': 'sequence'}]                           | row_id
            'columns': [{'name': 'a', 'type': 'int', 'gen': 'uniform', 'min': 0, 'max': 3000000000}]    | max must be a whole number
            'columns': [{'name': 'a', 'type': 'decimal(4,2)', 'gen': 'uniform', 'min': 0, 'max': 100}]  | does not fit in decimal(4,2)
            'columns': [{'name': 'a', 'type': 'decimal(40,2)', 'gen': 'uniform', 'min': 0, 'max': 1}]   | the precision is 1 to 38
            'columns': [{'name': 'a', 'type': 'string', 'gen': 'text', 'len': [0, 9000000], 'repeat': 9}] | larger than a batch
            """)
    void aMistakeInAGroupIsNamedWithItsPlace(String keys, String message) {
        assertRefused(Workloads.json("", keys), message);
    }

    private static void assertRefused(String json, String message) {
        assertThatThrownBy(() -> WorkloadFile.parse(json))
                .isInstanceOf(TidewaterException.class)
                .hasMessageContaining(message);
    }
}
