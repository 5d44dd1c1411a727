package io.tidewater.core.lease;

/**
 * One shard's hold on what all of a node's shards draw from. The shard reports what it uses and asks for what it needs,
 * so neither side reads the other's state. All are used on the loop.
 */
public record Leases(
        RowMemory rows,
        StateMemory state,
        SchemaCache schemas,
        DecodeTurns decoding,
        Workers workers,
        PackReads packs) {

    /** Gives back what the shard has reported. Later reports are ignored. */
    public void close() {
        rows.close();
        state.close();
        schemas.close();
    }
}
