package io.tidewater.api;

/** The stated limits. Input past one of them is refused at once, with a message that names it. */
public final class Limits {
    /** The body of one HTTP request, which a node holds in memory whole. */
    public static final int MAX_REQUEST_BYTES = 64 << 20;

    /** What a body holds besides rows. Text takes several times its size to read, and the largest schema fits in this. */
    public static final int MAX_BYTES_BESIDE_ROWS = 16 << 20;

    /** One batch in the native encoding. It is stored atomically, and as Base64 it must still fit in a request. */
    public static final int MAX_BATCH_BYTES = 32 << 20;

    /** What one batch may grow to in memory. Compression, dictionaries and nulls let few bytes stand for many. */
    public static final int MAX_DECOMPRESSED_BYTES = 128 << 20;

    /** One record batch of an Arrow file being loaded, which is held whole. pyarrow may write a table as one. */
    public static final int MAX_FILE_BATCH_BYTES = 1 << 30;

    /** Fields in a schema, nested ones included. Each costs a merge a Parquet column writer. */
    public static final int MAX_COLUMNS = 10_000;

    /** The fields to which writers may take a table that gains their columns. */
    public static final int MAX_GAINED_COLUMNS = 1_000;

    /** The schemas to which they may take it. Each is kept whole, so with the last limit that is 16 MB at most. */
    public static final int MAX_GAINED_SCHEMAS = 200;

    /** Lists, maps and structs inside one another. Every reader walks types recursively. */
    public static final int MAX_NESTING = 32;

    /** Characters in a column's name, which every data file and metadata file repeats. */
    public static final int MAX_COLUMN_NAME_LENGTH = 255;

    /** Characters in a stream's name: enough for a long file path. */
    public static final int MAX_STREAM_NAME_LENGTH = 1_024;

    /** A stream's cursor, which every snapshot of its shard repeats. */
    public static final int MAX_CURSOR_BYTES = 16 << 10;

    /** Streams are remembered until they are deleted, so this bounds a tablet's part of its manifest. */
    public static final int MAX_STREAMS_PER_TABLET = 100_000;

    /** Characters in a post's {@code Idempotency-Key}. */
    public static final int MAX_KEY_LENGTH = 255;

    /** The recent posts that a tablet remembers. Every snapshot of its shard repeats them, at about 25 bytes each. */
    public static final int MAX_KEYS_PER_TABLET = 1_000_000;

    /** A transaction's name is remembered until it is deleted, with its cursor. */
    public static final int MAX_TRANSACTIONS_PER_TABLE = 100_000;

    /** Parts in one commit, each of any size. Their names must fit in one call. */
    public static final int MAX_PARTS_PER_COMMIT = 100_000;

    /** The inputs and outputs that one job remembers. Each output's cursor holds the positions of all the inputs. */
    public static final int MAX_TABLES_PER_JOB = 256;

    /** Characters in the id that a writer draws when it opens a stream. */
    public static final int MAX_WRITER_ID_LENGTH = 128;

    /** How long one call may ask a node to hold it. */
    public static final long MAX_WAIT_MILLIS = 60_000;

    /** A checkpoint seals every tablet of its table. */
    public static final int MAX_TABLETS_PER_TABLE = 256;

    /** Calls in one request, whose replies are all held until the last is ready. */
    public static final int MAX_CALLS_PER_REQUEST = 10_000;

    /** Characters in a filter: room for an IN list of some tens of thousands of values. */
    public static final int MAX_FILTER_LENGTH = 1 << 20;

    /** Parentheses and NOTs inside one another in a filter. */
    public static final int MAX_FILTER_DEPTH = 100;

    /** Every shard holds the rules of all of them. */
    public static final int MAX_NAMESPACES_WITH_RULES = 10_000;

    private Limits() {}
}
