package io.tidewater.server.access;

import java.util.Locale;

/** What a token may do. Each role includes those before it. */
public enum Role {
    /** Look at tables and rows, and checkpoint, which changes no row. */
    READ,
    /** Open, append to and delete streams. */
    WRITE,
    /** Create tables. */
    CREATE,
    /** Alter and drop tables, and remove rows. */
    ADMIN,
    /** Send the calls between nodes. */
    NODE;

    boolean includes(Role other) {
        return compareTo(other) >= 0;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
