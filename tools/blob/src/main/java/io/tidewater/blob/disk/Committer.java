package io.tidewater.blob.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Changes the index, one group at a time. A caller that finds nobody at work commits all waiting changes, so two syncs
 * serve any number of writes. It tests their conditions in order, which is what makes a conditional PUT atomic. Callers
 * must not be interrupted, since that would close the index's file.
 */
final class Committer implements AutoCloseable {
    /** Gives the key this content, or none, if the condition holds for what the key has by then. */
    record Change(
            String key,
            Predicate<Optional<StoredObject>> condition,
            @Nullable Content content,
            long modifiedMillis) {}

    private record Waiting(List<Change> changes, CompletableFuture<Boolean> allApplied) {}

    private final Index index;
    private final DataFiles files;
    private final List<Waiting> queue = new ArrayList<>();
    private boolean atWork;
    private boolean closed;

    Committer(Index index, DataFiles files) {
        this.index = index;
        this.files = files;
    }

    /** Blocks until the changes are durable, and says whether every condition held. */
    boolean commit(List<Change> changes) throws IOException {
        var waiting = new Waiting(changes, new CompletableFuture<>());
        boolean leads;
        synchronized (this) {
            if (closed) {
                throw new IOException("the blob service is stopping");
            }
            queue.add(waiting);
            leads = !atWork;
            atWork = true;
        }
        if (leads && commitWaiting()) {
            Thread.startVirtualThread(() -> {
                while (commitWaiting()) {}
            });
        }
        try {
            return waiting.allApplied().join();
        } catch (CompletionException e) {
            throw new IOException("cannot write to the disk: " + e.getCause(), e);
        }
    }

    /** Says whether more have come meanwhile, which the caller must then see to. */
    private boolean commitWaiting() {
        List<Waiting> group;
        synchronized (this) {
            group = List.copyOf(queue);
            queue.clear();
        }
        try {
            commitGroup(group);
        } catch (IOException | RuntimeException | Error e) {
            group.forEach(waiting -> waiting.allApplied().completeExceptionally(e));
        }
        synchronized (this) {
            atWork = !queue.isEmpty();
            notifyAll();
            return atWork;
        }
    }

    private void commitGroup(List<Waiting> group) throws IOException {
        Map<String, Optional<StoredObject>> staged = new HashMap<>();
        List<StoredObject> placed = new ArrayList<>();
        List<StoredObject> replaced = new ArrayList<>();
        List<Waiting> refused = new ArrayList<>();
        try {
            for (Waiting waiting : group) {
                for (Change change : waiting.changes()) {
                    var current = staged.getOrDefault(
                            change.key(), Optional.ofNullable(index.objects().get(change.key())));
                    if (!change.condition().test(current)) {
                        refused.add(waiting);
                        continue;
                    }
                    Optional<StoredObject> next = change.content() == null
                            ? Optional.empty()
                            : Optional.of(files.place(change.content(), change.modifiedMillis()));
                    next.ifPresent(placed::add);
                    current.ifPresent(replaced::add);
                    staged.put(change.key(), next);
                }
            }
            if (!placed.isEmpty()) {
                files.sync(); // The bytes are durable before the index names them.
            }
            if (!staged.isEmpty()) {
                index.commit(staged);
            }
        } catch (IOException e) {
            placed.forEach(files::release);
            throw e;
        }
        replaced.forEach(files::release);
        refused.forEach(waiting -> waiting.allApplied().complete(false));
        group.forEach(waiting -> waiting.allApplied().complete(true));
    }

    /** Finishes the changes that are waiting. */
    @Override
    public synchronized void close() {
        closed = true;
        try {
            while (atWork) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
