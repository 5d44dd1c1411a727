package io.tidewater.cli.serve;

import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.server.settings.ServerSettings.Effective;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;

@Command(
        name = "settings",
        header = "Show the settings that a node would start with, and where each comes from.",
        description = "A flag beats a TIDEWATER_* variable, which beats the config file, which beats the default.",
        footer = {"tidewater settings", "TIDEWATER_CACHE_SIZE=4GiB tidewater settings --listen 127.0.0.1:7500"},
        modelTransformer = NodeFlags.class)
public final class SettingsCommand extends Action {
    private record Line(String setting, String value, String source, String variable) {
        static Line of(Effective effective) {
            return new Line(
                    effective.setting().key(),
                    effective.value(),
                    effective.source().name().toLowerCase(Locale.ROOT),
                    effective.setting().variable());
        }
    }

    @Override
    public Exit run(Terminal terminal) {
        List<Line> lines = NodeFlags.resolve(spec, terminal).effective().stream()
                .map(Line::of)
                .toList();
        var table = new TextTable().row("SETTING", "VALUE", "SOURCE", "VARIABLE");
        lines.forEach(line ->
                table.row(line.setting(), line.value().isEmpty() ? "-" : line.value(), line.source(), line.variable()));
        return report(terminal, lines, table.toString());
    }
}
