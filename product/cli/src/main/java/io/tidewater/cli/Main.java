package io.tidewater.cli;

import io.tidewater.cli.command.HeadStart;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.client.http.HttpTransport;

/** The only place that exits. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        HeadStart.begin();
        int status = Cli.run(Terminal.ofThisProcess(), arguments).status();
        HttpTransport.prepareToExit();
        System.exit(status);
    }
}
