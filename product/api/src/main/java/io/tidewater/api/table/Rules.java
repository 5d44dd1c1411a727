package io.tidewater.api.table;

import java.util.List;

/** What admins have decided for a table or a namespace. */
public sealed interface Rules permits TableRules, NamespaceRules {
    /** How often they have changed. */
    int revision();

    /** In a fixed order, one value for each rule that can be set by itself. It differs whenever that rule does, and may be null. */
    List<?> each();

    Rules withRevision(int other);
}
