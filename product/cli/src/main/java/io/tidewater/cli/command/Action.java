package io.tidewater.cli.command;

import io.tidewater.cli.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that does something, as opposed to a group of commands. It throws to fail, and never exits. */
public abstract class Action {
    @Spec
    protected CommandSpec spec;

    @Option(names = "--json", order = 98, description = "Print results and errors as JSON.")
    private boolean json;

    @Option(names = "--debug", order = 99, description = "Show the stack trace of an error.")
    private boolean debug;

    public abstract Exit run(Terminal terminal) throws IOException;

    public boolean json() {
        return json;
    }

    public boolean debug() {
        return debug;
    }

    /** Prints the result in the form that was asked for. */
    protected Exit report(Terminal terminal, Object asJson, String asText) {
        terminal.print(json ? Terminal.toJson(asJson) : asText);
        return Exit.DONE;
    }

    protected ParameterException badUsage(String message) {
        return new ParameterException(spec.commandLine(), message);
    }
}
