package io.tidewater.kafka;

import io.tidewater.api.Limits;
import io.tidewater.api.table.TableName;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * A {@link Progress} as pages of {@code key=value} words, each of which fits in a stream's cursor. A key with a dot names a table,
 * and the first page holds all other keys. Later releases must go on reading this form.
 */
final class ProgressText {
    /** With the other keys, so many take under a third of a page. */
    static final int MOST_SKIPS = 100;

    private static final int PAGE_BYTES_FOR_TABLES = Limits.MAX_CURSOR_BYTES * 2 / 3;

    /** Each table is given room for the longest cursor, so that it stays on its page as its cursor grows. */
    private static final int CURSOR_BYTES = 32;

    private ProgressText() {}

    static List<String> pagesOf(Progress progress) {
        var pages = new ArrayList<>(List.of(new StringBuilder()));
        int used = 0;
        for (var table : progress.tables().entrySet()) {
            int bytes = table.getKey().toString().getBytes(StandardCharsets.UTF_8).length + CURSOR_BYTES;
            if (used + bytes > PAGE_BYTES_FOR_TABLES) {
                pages.add(new StringBuilder());
                used = 0;
            }
            used += bytes;
            pages.get(pages.size() - 1).append(" " + table.getKey() + "=" + table.getValue());
        }
        var head = new StringBuilder("next=" + progress.place().offset() + " last="
                + progress.place().last());
        head.append(" floor=" + progress.floor() + (progress.isFloorInDoubt() ? " doubt=floor" : "") + " set="
                + progress.setTo());
        progress.skips().forEach(skip -> head.append(" skip=" + skip.from() + "-" + skip.to()));
        head.append(" cluster=" + progress.source().cluster() + " topic="
                + progress.source().topicId());
        pages.get(0).insert(0, head + " move=" + progress.move() + " pages=" + pages.size());
        return pages.stream().map(page -> page.toString().strip()).toList();
    }

    static int countPages(String firstPage) {
        return Integer.parseInt(new Words(firstPage).get("pages"));
    }

    /** Given only the first page, it leaves out the tables on the others. */
    static Progress parse(List<String> pages) {
        var words = new Words(String.join(" ", pages));
        return new Progress(
                new Source(words.get("cluster"), Uuid.fromString(words.get("topic"))),
                Integer.parseInt(words.get("move")),
                Long.parseLong(words.get("floor")),
                words.others.containsKey("doubt"),
                Long.parseLong(words.get("set")),
                new Place(Long.parseLong(words.get("next")), Cursor.parse(words.get("last"))),
                words.skips,
                words.tables);
    }

    private static final class Words {
        final List<Progress.Skip> skips = new ArrayList<>();
        final Map<TableName, Cursor> tables = new LinkedHashMap<>();
        final Map<String, String> others = new HashMap<>();

        Words(String text) {
            for (String word : text.split(" ", -1)) {
                String[] pair = word.split("=", 2);
                String value = pair[pair.length - 1];
                if (pair[0].contains(".")) {
                    tables.put(TableName.parse(pair[0]), Cursor.parse(value));
                } else if (pair[0].equals("skip")) {
                    String[] ends = value.split("-", 2);
                    skips.add(new Progress.Skip(Long.parseLong(ends[0]), Long.parseLong(ends[1])));
                } else {
                    others.put(pair[0], value);
                }
            }
        }

        String get(String key) {
            return Objects.requireNonNullElseGet(others.get(key), () -> {
                throw new ConnectException("a cursor that holds the connector's progress lacks the key " + key
                        + ". Delete its stream, and set the connector's offsets");
            });
        }
    }
}
