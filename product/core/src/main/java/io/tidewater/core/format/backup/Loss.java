package io.tidewater.core.format.backup;

import io.tidewater.api.table.TableName;
import java.util.List;

/** Something that a source no longer holds, in a sentence, and the tables that it concerns. */
public record Loss(List<TableName> tables, String what) {}
