package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.formats.context.FolderValues;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the folders, such as {@code dt=2026-09-01}, whose values are part of a load's rows. Spark and pyarrow take such a column
 * out of the files, so leaving the folders out would lose it. A folder that the user typed, and that is the same for every file,
 * may only say where the files are.
 */
final class LoadedFolders {
    private final List<Input> inputs;
    private final Set<String> holdingData = new LinkedHashSet<>();

    LoadedFolders(List<Path> arguments, List<Input> inputs, InputFlags flags) {
        this.inputs = inputs;
        var typed = new HashMap<String, String>();
        arguments.forEach(
                path -> new FolderValues(List.of(path.resolve("file"))).asText().forEach(typed::putIfAbsent));
        for (Input input : inputs) {
            for (Map.Entry<String, String> folder : input.folders().asText().entrySet()) {
                if (!folder.getValue().equals(typed.get(folder.getKey())) && !flags.ignoresFolder(folder.getKey())) {
                    holdingData.add(folder.getKey());
                }
            }
        }
    }

    /** For a table that gains columns. */
    void show(TableDefinition table, NewColumns columns) {
        for (String name : lackedBy(table)) {
            inputs.forEach(input -> input.folders().show(name, columns));
        }
    }

    void refuseIfLost(TableDefinition table) {
        lackedBy(table).stream().findFirst().ifPresent(name -> {
            throw new TidewaterException(
                    ErrorCode.BAD_ROWS,
                    "the table has no column for the values of the folders named " + name
                            + "=..., so this run stored nothing." + " Add that column, or give --ignore-folder " + name
                            + " to leave the values out");
        });
    }

    /** A folder under a column's former name is judged row by row, since rows may have that column themselves. */
    private List<String> lackedBy(TableDefinition table) {
        return holdingData.stream()
                .filter(name -> table.history().columnOnceCalled(name).isEmpty())
                .toList();
    }
}
