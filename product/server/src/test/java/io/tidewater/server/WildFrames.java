package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.frame.Frame;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** Well-formed frames about one table, in no sensible order and with values from the ends of their ranges. */
final class WildFrames {
    private static final List<Long> NUMBERS =
            List.of(-1L, 63L, 1023L, (long) Integer.MAX_VALUE, 1L << 62, Long.MAX_VALUE, Long.MIN_VALUE);
    private static final List<String> NAMES = List.of("url", "page", "at", "", "a.b", "\"", "url.element", "\0", "é");

    private final Random random;
    private final TableName table;
    private final String id;

    WildFrames(long seed, TableName table, String id) {
        this.random = new Random(seed);
        this.table = table;
        this.id = id;
    }

    /** Few ids and stream numbers, so that they meet. No frame removes a row. */
    Frame next() {
        int call = random.nextInt(8);
        int stream = random.nextInt(3);
        return switch (random.nextInt(8)) {
            case 0 -> new Frame.Bind(stream, append(random.nextInt(8) == 0 ? "{}" : ""));
            case 1, 2 -> new Frame.Append(call, stream, number(), number(), name(), rows().getBytes(UTF_8));
            case 3 -> new Frame.Ask(call, stream, random.nextBoolean() ? (int) number() : random.nextInt(1 << 20));
            case 4 -> new Frame.Cancel(call);
            default -> new Frame.Request(call, call());
        };
    }

    private Call<?> call() {
        int tablet = random.nextInt(8) == 0 ? (int) number() : 0;
        List<Long> generations = Collections.nCopies(random.nextInt(3), number());
        String uuid = new UUID(0, random.nextInt(3)).toString();
        Schema columns = Schema.parse(pick(List.of("at date", "url long", "more list<int>", "at struct<a int>")));
        return switch (random.nextInt(15)) {
            case 0 -> append(rows());
            case 1 -> new Call.OpenStream(table, id, tablet, name(), name(), number());
            case 2 -> new Call.Seal(table, id, tablet, random.nextBoolean(), random.nextBoolean());
            case 3 -> new Call.Cut(table, id, tablet);
            case 4 -> new Call.Watch(table, id, tablet, generations, number());
            case 5 ->
                new Call.DeleteRows(
                        table, id, uuid, generations, (int) number(), pick(List.of("id < 0", "(")), number());
            case 6 -> new Call.Gather(table, id, uuid, number());
            case 7 -> new Call.ReadRetention(name());
            case 8 -> new Call.SetRetention(table.toString(), id, number(), new Retention("at", 1000L));
            case 9 -> new Call.RenameColumn(table, id, (int) number(), name(), name());
            case 10 -> new Call.DropColumn(table, id, (int) number(), name());
            case 11 -> new Call.SetAutoColumns(table, id, (int) number(), true);
            case 12 -> new Call.BringColumns(table, id, (int) number(), columns);
            case 13 -> new Call.MeasureTable(table);
            default -> new Call.ReadTablet(table, id, tablet, random.nextBoolean(), random.nextBoolean());
        };
    }

    private Call.Append append(String rows) {
        RowFormat format = random.nextInt(4) == 0 ? pick(List.of(RowFormat.values())) : RowFormat.JSONL;
        return new Call.Append(
                table, id, 0, "job", number(), number(), number(), (int) number(), null, format, rows.getBytes(UTF_8));
    }

    /** Some are large enough to need credit. */
    private String rows() {
        return pick(List.of("", "{", "{\"id\": 1}\n", "{\"id\": 1}\n")).repeat(random.nextInt(10) == 0 ? 70_000 : 1);
    }

    private long number() {
        return random.nextInt(4) == 0 ? pick(NUMBERS) : random.nextLong(2) * random.nextLong(4);
    }

    private String name() {
        return pick(NAMES);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
