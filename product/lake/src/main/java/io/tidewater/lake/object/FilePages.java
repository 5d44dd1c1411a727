package io.tidewater.lake.object;

import io.tidewater.api.bytes.Body;
import java.io.OutputStream;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * The memory that a pass writes its files to, which is used again once they are stored and {@link RecentFiles} has let them go.
 * Thread-safe.
 *
 * <p>A burst makes hundreds of megabytes of files that live for a few seconds. As arrays of their own they would set off a collection
 * in the middle of the burst, which would then have to copy them all. So files lie in pages, which are cut from arrays too large for
 * the collector ever to move. When those are all taken, a file gets ordinary arrays, so nobody waits for a page.
 */
public final class FilePages {
    static final int PAGE_BYTES = 16 << 10;

    /** With its header, such an array just fills a region of the heap, or a few. */
    private static final int SLAB_PAGES = (8 << 20) / PAGE_BYTES - 1;

    /** A smaller file would waste most of a page. */
    private static final int LEAST_BYTES = PAGE_BYTES / 4;

    /** Takes back the pages of a file that nobody released, as when its shard was lost before the upload began. */
    private static final Cleaner FORGOTTEN = Cleaner.create();

    @SuppressWarnings("ArrayRecordComponent") // Pages are never compared.
    private record Page(byte[] slab, int start, boolean isPooled) {}

    private final Deque<Page> free = new ArrayDeque<>();
    private final long mostPages;
    private long madePages;

    /** Until it is {@linkplain #fill filled} it takes memory only as files need it. It never gives any back. */
    public FilePages(long mostBytes) {
        this.mostPages = mostBytes / PAGE_BYTES;
    }

    public Writer newFile() {
        return new Writer();
    }

    /** The memory that it has taken so far. */
    synchronized long sizeBytes() {
        return madePages * PAGE_BYTES;
    }

    /** Takes all its memory now. A burst would have to wait for it to be zeroed, and so many large arrays can start a collection. */
    public void fill() {
        // One array at a time, so that a pass need not wait for them all.
        for (boolean grew = true; grew; ) {
            grew = grow();
        }
    }

    /** False if it has all its memory already. */
    private synchronized boolean grow() {
        int pages = (int) Math.min(SLAB_PAGES, mostPages - madePages);
        madePages += pages;
        var slab = new byte[pages * PAGE_BYTES];
        for (int page = 0; page < pages; page++) {
            free.addLast(new Page(slab, page * PAGE_BYTES, true));
        }
        return pages > 0;
    }

    private synchronized Page take() {
        return free.isEmpty() && !grow() ? new Page(new byte[PAGE_BYTES], 0, false) : free.removeFirst();
    }

    /** The pages are taken again in their order, so that a file tends to be one run of memory. */
    private synchronized void giveBack(List<Page> pages) {
        for (Page page : pages.reversed()) {
            if (page.isPooled) {
                free.addFirst(page);
            }
        }
    }

    private static void copy(List<Page> pages, int from, ByteBuffer target) {
        for (int at = from; target.hasRemaining(); ) {
            Page page = pages.get(at / PAGE_BYTES);
            int length = Math.min(target.remaining(), PAGE_BYTES - at % PAGE_BYTES);
            target.put(page.slab, page.start + at % PAGE_BYTES, length);
            at += length;
        }
    }

    /** One file in the making. Closing it gives back the pages of a file that was not finished. Not thread-safe. */
    public final class Writer extends OutputStream {
        private final CRC32C checksum = new CRC32C();
        private List<Page> pages = new ArrayList<>();
        private int size;

        private Writer() {}

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] source, int offset, int length) {
            checksum.update(source, offset, length);
            for (int done = 0; done < length; ) {
                int used = size % PAGE_BYTES;
                if (used == 0) {
                    pages.add(take());
                }
                Page page = pages.getLast();
                int some = Math.min(length - done, PAGE_BYTES - used);
                System.arraycopy(source, offset + done, page.slab, page.start + used, some);
                done += some;
                size = Math.addExact(size, some);
            }
        }

        /** What was written. The caller must see to it that the body is released. */
        public Body finish() {
            if (size < LEAST_BYTES) {
                var bytes = new byte[size];
                copy(pages, 0, ByteBuffer.wrap(bytes));
                return Body.of(bytes);
            }
            var file = new File(pages, size, (int) checksum.getValue());
            pages = List.of();
            return file.new Hold();
        }

        @Override
        public void close() {
            giveBack(pages);
            pages = List.of();
        }
    }

    /** A body with the same bytes, which stays whole until it is released itself. The given one must not be released yet. */
    static Body share(Body body) {
        return body instanceof File.Hold hold ? hold.another() : body;
    }

    /** A finished file, whose pages go back when its last hold is released. Every read of them holds its lock. */
    private final class File {
        private final List<Page> pages;
        private final int size;
        private final int checksum;
        private final Cleaner.Cleanable freeing;
        private int holds = 1;

        File(List<Page> pages, int size, int checksum) {
            this.pages = pages;
            this.size = size;
            this.checksum = checksum;
            this.freeing = FORGOTTEN.register(this, freeingOf(FilePages.this, pages));
        }

        /** Static, since the action must not reach the file. */
        private static Runnable freeingOf(FilePages pool, List<Page> pages) {
            return () -> pool.giveBack(pages);
        }

        private final class Hold implements Body {
            private boolean released;

            Hold another() {
                synchronized (File.this) {
                    requireHeld();
                    holds++;
                    return new Hold();
                }
            }

            @Override
            public int size() {
                return size;
            }

            @Override
            public int checksum() {
                return checksum;
            }

            @Override
            public void copyTo(int from, ByteBuffer target) {
                Objects.checkFromIndexSize(from, target.remaining(), size);
                synchronized (File.this) {
                    requireHeld();
                    copy(pages, from, target);
                }
            }

            @Override
            public byte[] toArray() {
                var bytes = new byte[size];
                copyTo(0, ByteBuffer.wrap(bytes));
                return bytes;
            }

            @Override
            public void release() {
                synchronized (File.this) {
                    if (!released && --holds == 0) {
                        freeing.clean();
                    }
                    released = true;
                }
            }

            private void requireHeld() {
                if (released) {
                    throw new IllegalStateException("the file's memory has been given back");
                }
            }
        }
    }
}
