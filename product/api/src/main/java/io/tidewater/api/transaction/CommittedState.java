package io.tidewater.api.transaction;

/**
 * What a table remembers of a part's committed batch, as a restore hands it over.
 *
 * @param place a hash of the part's id and the batch's index
 * @param hash of its rows
 */
public record CommittedState(long place, long hash) {}
