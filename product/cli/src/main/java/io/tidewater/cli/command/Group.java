package io.tidewater.cli.command;

import java.util.List;

/** A command that only holds others. picocli's own {@code subcommands} would build every one of them on each run. */
public interface Group {
    /** In the order in which help lists them. */
    List<Class<?>> members();
}
