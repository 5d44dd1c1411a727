package io.tidewater.lake.object;

import io.tidewater.api.table.TableDefinition;

/** A data file's name says in which order its rows are, and a manifest's in which all its files are. Pure. */
public final class SortMarks {
    private SortMarks() {}

    /** What a name has for the order with this id, which is nothing for 0. A dash must follow it. */
    public static String of(int orderId) {
        return orderId == 0 ? "" : "-o" + orderId;
    }

    public static int in(String location) {
        return (int) NameMarks.first(location, "-o", 9, "");
    }

    /** Whether the table has an order, and the object is not known to be in it. */
    public static boolean lacksOrderOf(TableDefinition table, String location) {
        int wanted = table.rules().sorting().id();
        return wanted != 0 && in(location) != wanted;
    }
}
