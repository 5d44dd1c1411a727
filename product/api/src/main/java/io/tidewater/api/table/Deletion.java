package io.tidewater.api.table;

import io.tidewater.api.checkpoint.Ticket;

/**
 * A delete that has begun. Any process can finish it, any number of times, and no row that is sent from now on is at risk.
 *
 * @param id drawn at random, so that a repeat carries on the count of rows
 * @param ticket the generations that it covers, which were cut off from later ones
 * @param schemaId of the schema whose columns {@code where} names
 */
public record Deletion(String id, Ticket ticket, int schemaId, String where) {}
