package io.tidewater.kafka;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.client.AsyncTidewater;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores one partition's {@link Progress} in the cursor of a stream that has no rows. Opening it fences whoever had it before.
 *
 * <p>If the tables need more pages, each has a stream too. Those are saved first, so the stored place is never ahead of the tables'
 * cursors that vouch for it.
 */
final class ProgressStream {
    private final AsyncTidewater client;
    private final TableDefinition home;
    private final String name;

    /** Only one step of {@link #work} uses it at a time. */
    private final List<StreamWriter> pages = new ArrayList<>();

    private CompletableFuture<Void> work = Futures.done();

    private ProgressStream(AsyncTidewater client, TableDefinition home, String name) {
        this.client = client;
        this.home = home;
        this.name = name;
    }

    static CompletableFuture<ProgressStream> open(AsyncTidewater client, TableDefinition home, String name) {
        var stream = new ProgressStream(client, home, name);
        return stream.openUpTo(1)
                .thenCompose(opened -> {
                    String first = stream.pages.get(0).cursor();
                    return stream.openUpTo(first == null ? 1 : ProgressText.countPages(first));
                })
                .thenApply(opened -> stream);
    }

    private CompletableFuture<Void> openUpTo(int count) {
        return Futures.all(IntStream.range(pages.size(), count)
                        .mapToObj(page -> page == 0 ? name : name + "/" + (page + 1))
                        .map(stream -> client.streams().open(home, stream, StreamOptions.defaults()))
                        .toList())
                .thenAccept(pages::addAll);
    }

    /** What was stored when it was opened, if anything. Call it before any {@link #save}. */
    @Nullable
    Progress found() {
        return pages.get(0).cursor() == null
                ? null
                : ProgressText.parse(pages.stream()
                        .map(page -> Objects.requireNonNullElse(page.cursor(), ""))
                        .toList());
    }

    /** The future completes once this is stored. After a failure, every later one fails too. */
    CompletableFuture<Void> save(Progress progress) {
        List<String> texts = ProgressText.pagesOf(progress);
        work = work.thenCompose(earlier -> addPages(texts.size()))
                .thenCompose(opened -> write(texts, 1, texts.size()))
                .thenCompose(tables -> write(texts, 0, 1));
        return work;
    }

    /** A zombie can open a page that it has never had. Writing the first page again stops it before it overwrites its successor's. */
    private CompletableFuture<?> addPages(int count) {
        if (count <= pages.size()) {
            return Futures.done();
        }
        StreamWriter first = pages.get(0);
        return openUpTo(count).thenCompose(opened -> first.append(RowBatch.empty(first.schema()), first.cursor()));
    }

    private CompletableFuture<Void> write(List<String> texts, int from, int to) {
        return Futures.allOf(IntStream.range(from, to)
                .filter(page -> !texts.get(page).equals(pages.get(page).cursor()))
                .mapToObj(page -> pages.get(page).saveCursor(texts.get(page)))
                .toArray(CompletableFuture<?>[]::new));
    }
}
