package io.tidewater.cli;

import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.HeadStart;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.client.http.HttpTransport;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;

/** The only place that exits. */
public final class Main {
    private static final String ARGUMENT_ENCODING = System.getProperty("sun.jnu.encoding");

    private Main() {}

    public static void main(String[] arguments) {
        if (wereMangled(arguments)) {
            System.err.println("error: an argument is not text in this locale's encoding, " + ARGUMENT_ENCODING
                    + ". Set LC_ALL to an installed locale of the encoding that it is in.");
            System.exit(Exit.BAD_USAGE.status());
        }
        HeadStart.begin();
        int status = Cli.run(Terminal.ofThisProcess(), arguments).status();
        HttpTransport.prepareToExit();
        System.exit(status);
    }

    /** The JVM puts U+FFFD for bytes that it cannot decode, so two names could become one. It may also have been typed. */
    private static boolean wereMangled(String[] arguments) {
        if (String.join("", arguments).indexOf('\uFFFD') < 0) {
            return false;
        }
        try {
            Files.readString(Path.of("/proc/self/cmdline"), Charset.forName(ARGUMENT_ENCODING));
            return false;
        } catch (IOException undecodableOrUnknown) {
            return true;
        }
    }
}
