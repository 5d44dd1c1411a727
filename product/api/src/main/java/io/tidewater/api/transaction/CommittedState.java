package io.tidewater.api.transaction;

import org.jspecify.annotations.Nullable;

/**
 * What a table remembers of a part's committed batch, as a restore hands it over.
 *
 * @param place a hash of the part's id and the batch's index
 * @param hash of its rows
 * @param schemaId in which those rows were read, if that is known
 */
public record CommittedState(
        long place, long hash, @Nullable Integer schemaId) {}
