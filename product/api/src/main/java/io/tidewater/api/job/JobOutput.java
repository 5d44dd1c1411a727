package io.tidewater.api.job;

import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.Part;
import java.util.List;

/** The staged parts that one commit of a job adds to a table. */
public record JobOutput(TableName table, List<Part> parts) {}
