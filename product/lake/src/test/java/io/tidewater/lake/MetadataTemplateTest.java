package io.tidewater.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit copies most of its parent's file as text. The result must be what a real parser and writer would have made. */
class MetadataTemplateTest {
    private final TestTable table = new TestTable("id long not null, name string");
    private long rows;

    @Test
    void everyVersionOfAChangingTableIsWhatJacksonAndIcebergWouldWrite() {
        assertWrittenRightly();
        List<Runnable> changes = List.of(
                () -> table.change(new DefinitionChange.PartitionBy(List.of("bucket(2, id)"))),
                () -> table.change(new DefinitionChange.SortBy(List.of("name"))),
                () -> table.delete("id = 3"),
                () -> table.change(new DefinitionChange.RenameColumn("name", "żółć")),
                table::changeOwner);
        for (Runnable change : changes) {
            change.run();
            assertWrittenRightly();
            for (int i = 0; i < 12; i++) {
                append();
                assertWrittenRightly();
                table.maintain();
                assertWrittenRightly();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                ",",
                ":",
                "operation",
                "\"},\"manifest-list\":\"x",
                "},\"current-snapshot-id\":",
                "ends with \\",
                "żółć 😀",
                "\n\u007f"
            })
    void textThatLooksLikeJsonStaysText(String text) {
        append();
        Metadata stored = Metadata.parse("k", storedJson());
        Snapshot last = stored.snapshots().getLast();
        var summary = Map.of(text, "a", "b", text, "c", "");
        Metadata odd = stored.with("s3://bucket/" + text, summary)
                .withSnapshots(List.of(new Snapshot(1, 2, null, 3, summary, last.manifestList(), 0)));

        byte[] json = odd.toJson();
        Metadata lazy = Metadata.parseLazily("k", json);

        assertThat(json).isEqualTo(Metadata.toJson(odd));
        assertThat(lazy).isEqualTo(odd);
        assertThat(odd).isEqualTo(lazy);
        assertThat(lazy.snapshots().getLast().summary().get("a")).isNull();
        assertThat(lazy.toJson()).isEqualTo(json);
    }

    @Test
    void tablesOfOneShapeShareATemplateButNeitherTheirIdsNorTheirOrders() {
        TableDefinition plain = table.definition;
        var other = new TableDefinition(
                plain.name(), UUID.randomUUID().toString(), 1, plain.schemas(), plain.partitionBy());
        table.changeOwner();

        for (var each : List.of(plain, other, new DefinitionChange.SortBy(List.of("name")).applyTo(plain, 0), other)) {
            Lake.Version first = Futures.await(table.lake.create(each, table.nextPrefix(), table.nowMillis));
            Metadata made = Metadata.parse("k", first.uploads().getFirst().bytes());

            assertThat(made.tableUuid()).isEqualTo(each.id());
            assertThat(made.defaultSortOrderId())
                    .isEqualTo(each.rules().sorting().id());
        }
    }

    @Test
    void aFileWithAnotherLayoutIsParsedInFull() {
        append();
        byte[] spaced =
                Metadata.tree(new String(storedJson(), UTF_8)).toPrettyString().getBytes(UTF_8);

        assertThat(Metadata.parseLazily("k", spaced).toJson()).isEqualTo(storedJson());
    }

    @Test
    void aTableWithHistoryTakesLittleMoreOfTheCacheThanANewOne() {
        append();
        long whenNew = cachedBytes();
        long most = 0;
        for (int i = 0; i < 80; i++) {
            append();
            table.maintain();
            most = Math.max(most, cachedBytes());
            assertThat(Futures.await(table.lake.metadataJson(table.base.metadataKey())))
                    .isEqualTo(storedJson());
        }
        assertThat(most).isLessThan(2 * whenNew);
        assertThat(table.count(List.of(), null)).isEqualTo(rows);
    }

    @Test
    void aVersionThatWaitsToBeCompressedServesCommitsAndReadersAllTheSame() {
        var later = new ArrayList<Runnable>();
        table.lake.compressVersionsOn(later::add);
        for (int i = 0; i < 10; i++) {
            append();
        }
        byte[] fresh = Futures.await(table.lake.metadataJson(table.base.metadataKey()));
        assertThat(later).isNotEmpty();
        assertThat(table.count(List.of(), null)).isEqualTo(rows);

        later.forEach(Runnable::run);

        assertThat(Futures.await(table.lake.metadataJson(table.base.metadataKey())))
                .isNotSameAs(fresh)
                .isEqualTo(fresh)
                .isEqualTo(storedJson());
        append();
        assertThat(table.count(List.of(), null)).isEqualTo(rows);
    }

    private long cachedBytes() {
        table.changeOwner();
        table.lake.prefetch(table.base);
        return table.lake.cachedBytes();
    }

    private void append() {
        table.advance(Duration.ofMinutes(10));
        table.append(Rows.of(table.schema(), 2, _ -> List.of(rows++, "row")));
    }

    private byte[] storedJson() {
        return table.store.objects.get(table.base.metadataKey());
    }

    private void assertWrittenRightly() {
        byte[] json = storedJson();
        Metadata parsed = Metadata.parse("k", json);
        Metadata lazy = Metadata.parseLazily("k", json);
        assertThat(new String(json, UTF_8)).isEqualTo(new String(Metadata.toJson(parsed), UTF_8));
        assertThat(lazy.hasStoredShape()).isTrue();
        assertThat(parsed).isEqualTo(lazy);

        String text = new String(json, UTF_8);
        JsonNode icebergs = Metadata.tree(TableMetadataParser.toJson(TableMetadataParser.fromJson(text)));
        Metadata.tree(text)
                .properties()
                .forEach(field -> assertThat(icebergs.get(field.getKey()))
                        .as(field.getKey())
                        .isEqualTo(field.getValue()));
    }
}
