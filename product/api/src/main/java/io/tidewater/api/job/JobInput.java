package io.tidewater.api.job;

import io.tidewater.api.table.TableName;

/** A job has read this table up to a receipt's position. */
public record JobInput(TableName table, String position) {}
