package io.tidewater.core.lease;

import java.util.function.BooleanSupplier;

/**
 * One shard's hold on what all of a node's shards draw from. The shard reports what it uses and asks for what it needs,
 * so neither side reads the other's state. All are used on the loop.
 *
 * @param catchingUp whether the node has lately taken a shard and is still behind, so that work which nobody waits for is held back
 */
public record Leases(
        RowMemory rows,
        StateMemory state,
        SchemaCache schemas,
        DecodeTurns decoding,
        Workers workers,
        PackReads packs,
        BooleanSupplier catchingUp) {

    /** Gives back what the shard has reported. Later reports are ignored. */
    public void close() {
        rows.close();
        state.close();
        schemas.close();
    }
}
