package io.tidewater.cli.serve;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.server.settings.Options;
import io.tidewater.server.settings.ServerSettings;
import io.tidewater.server.settings.Setting;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Gives a command one flag for each setting of a node. */
public final class NodeFlags implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec command) {
        for (Setting<?> setting : Options.ALL) {
            String usual = setting.defaultText().isEmpty() ? "" : " Default: " + setting.defaultText() + ".";
            var flag = OptionSpec.builder("--" + setting.key())
                    .type(String.class)
                    .paramLabel(setting.unit())
                    .description((setting.reason() + usual).replace("%", "%%"));
            if (setting.defaultText().equals("false")) {
                // A switch that is off by default is turned on by its name alone.
                flag.arity("0..1").fallbackValue("true");
            }
            command.addOption(flag.build());
        }
        return command;
    }

    /** The flags that were given, over the variables, the config file and the defaults. */
    static ServerSettings resolve(CommandSpec command, Terminal terminal) {
        var flags = new HashMap<String, String>();
        for (Setting<?> setting : Options.ALL) {
            String value = command.findOption("--" + setting.key()).getValue();
            if (value != null) {
                flags.put(setting.key(), value);
            }
        }
        return resolve(command, flags, terminal.environment());
    }

    public static ServerSettings resolve(
            CommandSpec command, Map<String, String> flags, Map<String, String> environment) {
        try {
            return ServerSettings.resolve(flags, environment);
        } catch (TidewaterException e) {
            throw new ParameterException(command.commandLine(), e.getMessage());
        }
    }
}
