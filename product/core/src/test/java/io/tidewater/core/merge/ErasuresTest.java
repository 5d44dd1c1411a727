package io.tidewater.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.ManualLoop;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.manifest.Manifest;
import io.tidewater.core.manifest.Snapshot;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.port.Erasure;
import io.tidewater.core.record.LogObject;
import io.tidewater.core.record.LogRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class ErasuresTest {
    private static final ShardId SHARD = ShardId.root(0, 1);
    private static final TableName NAME = TableName.parse("web.clicks");

    private final Manifest manifest = new Manifest(Snapshot.empty(SHARD));
    private final Erasures erasures = new Erasures(new ManualLoop(), null, _ -> {});

    @Test
    void tablesThatAreDroppedJustAfterADeleteDoNotPileUp() {
        log(new LogRecord.Claim("a", "run-1"));
        Tablet first = create("id-1");
        erasures.add(first, "delete", Erasure.gathering("delete"), () -> true);
        log(new LogRecord.Remove(NAME, "id-1", 0, List.of()));

        erasures.add(create("id-2"), "delete", Erasure.gathering("delete"), () -> true);

        assertThat(erasures.find(first, "delete")).isNull();
    }

    private Tablet create(String id) {
        var table = new TableDefinition(NAME, id, 1, List.of(Schema.parse("id long")), List.of());
        log(new LogRecord.Create(table, BaseTable.empty("v0"), 0));
        return manifest.named(NAME, 0);
    }

    private void log(LogRecord record) {
        manifest.apply(new LogObject(SHARD.name(), manifest.position() + 1, 1, 0, List.of(record)));
    }
}
