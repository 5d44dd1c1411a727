package io.tidewater.lake.object;

import io.tidewater.api.table.TableDefinition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A data file's name says in which order its rows are, and a manifest's in which all its files are. Pure. */
public final class SortMarks {
    private static final Pattern IN_NAME = Pattern.compile("-o(\\d{1,9})-");

    private SortMarks() {}

    /** What a name has for the order with this id, which is nothing for 0. A dash must follow it. */
    public static String of(int orderId) {
        return orderId == 0 ? "" : "-o" + orderId;
    }

    public static int in(String location) {
        Matcher named = IN_NAME.matcher(location).region(location.lastIndexOf('/') + 1, location.length());
        return named.find() ? Integer.parseInt(named.group(1)) : 0;
    }

    /** Whether the table has an order, and the object is not known to be in it. */
    public static boolean lacksOrderOf(TableDefinition table, String location) {
        int wanted = table.rules().sorting().id();
        return wanted != 0 && in(location) != wanted;
    }
}
