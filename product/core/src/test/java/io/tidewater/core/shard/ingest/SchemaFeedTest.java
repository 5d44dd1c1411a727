package io.tidewater.core.shard.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.lease.SchemaCache;
import io.tidewater.core.pool.KnownSchemas;
import io.tidewater.core.runtime.Binding;
import io.tidewater.core.runtime.KnownTablet;
import io.tidewater.core.shard.state.ShardState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchemaFeedTest {
    private static final ShardId SHARD = ShardId.root(0, 1);
    private static final int TABLES = 1000;

    private final KnownSchemas known = new KnownSchemas();
    private SchemaFeed feed;

    @Test
    void theSchemasOfDroppedTablesAreNotKept() {
        var state = new ShardState(Snapshot.empty(SHARD));
        feed = new SchemaFeed(state, known.lease());
        create(state, 0);
        for (int table = 1; table <= TABLES; table++) {
            create(state, table);
            log(state, new LogRecord.Remove(name(table), id(table), 0, List.of()));
        }

        assertThat(isRemembered(0)).isTrue();
        assertThat(IntStream.rangeClosed(1, TABLES).filter(this::isRemembered)).isEmpty();
    }

    @Test
    void theSchemasOfAShardThatHasMovedAwayAreNotKept() {
        for (int table = 0; table < TABLES; table++) {
            var state = new ShardState(Snapshot.empty(SHARD));
            SchemaCache lease = known.lease();
            feed = new SchemaFeed(state, lease);
            create(state, table);
            lease.close();
        }

        assertThat(IntStream.range(0, TABLES).filter(this::isRemembered)).isEmpty();
    }

    @Test
    void aBindingFollowsItsTabletToTheShardsNextTimeHere() {
        var first = new ShardState(Snapshot.empty(SHARD));
        SchemaCache lease = known.lease();
        feed = new SchemaFeed(first, lease);
        create(first, 0);
        var ref = new TabletRef(name(0), id(0), 0);
        log(first, new LogRecord.Open(ref, "s", "writer", 0));
        log(first, new LogRecord.Append(ref, "s", 1, 0, 1, 0, null, 1, new byte[8], null));
        Binding binding = bind(0);
        KnownTablet before = binding.tablet(known::find);
        assertThat(feed.tabletOf(before)).isSameAs(first.named(name(0), 0));
        assertThat(binding.tablet(_ -> null)).as("with no look-up").isSameAs(before);

        var second = new ShardState(first.snapshot());
        var next = new SchemaFeed(second, known.lease());
        assertThat(next.tabletOf(before)).as("the earlier owner's tablet").isNull();
        lease.close();

        assertThat(feed.tabletOf(before)).isNull();
        assertThat(next.tabletOf(binding.tablet(known::find))).isSameAs(second.named(name(0), 0));
    }

    @Test
    void aBindingLosesATabletThatIsDropped() {
        var state = new ShardState(Snapshot.empty(SHARD));
        feed = new SchemaFeed(state, known.lease());
        create(state, 0);
        Binding binding = bind(0);
        KnownTablet before = binding.tablet(known::find);

        log(state, new LogRecord.Drop(new TabletRef(name(0), id(0), 0)));

        assertThat(feed.tabletOf(before)).isNull();
        assertThat(binding.tablet(known::find)).isNull();
    }

    private static Binding bind(int table) {
        return new Binding(
                new Call.Append(name(table), id(table), 0, "s", 1, 0, 0, 0, null, RowFormat.NATIVE, new byte[0]));
    }

    private void create(ShardState state, int table) {
        var definition = new TableDefinition(name(table), id(table), 1, List.of(Schema.parse("id long")), List.of());
        log(state, new LogRecord.Create(definition, new BaseTable("v0", null, null, false), 0));
        feed.remember(state.named(name(table), 0));
        assertThat(isRemembered(table)).isTrue();
    }

    private boolean isRemembered(int table) {
        return known.find(new TabletRef(name(table), id(table), 0)) != null;
    }

    private void log(ShardState state, LogRecord record) {
        state.apply(new LogObject(SHARD.name(), state.position() + 1, 0, 0, List.of(record)));
        feed.forgetDropped();
    }

    private static TableName name(int table) {
        return TableName.parse("web.table" + table);
    }

    private static String id(int table) {
        return "id" + table;
    }
}
