package io.tidewater.cli.rows;

import io.tidewater.api.schema.Schema;
import io.tidewater.cli.terminal.Terminal;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** What a command says about how it read its files. Each note is printed once, however many files give cause for it. */
public final class Notes implements Consumer<String> {
    private final Terminal terminal;
    private final Set<String> said = new HashSet<>();

    public Notes(Terminal terminal) {
        this.terminal = terminal;
    }

    @Override
    public void accept(String note) {
        if (said.add(note)) {
            terminal.note("note: " + note);
        }
    }

    /** Names the folders that give nothing, though their names look as if they would. */
    void ofIdleFolders(List<Input> inputs, Schema table) {
        for (Input input : inputs) {
            input.folders()
                    .unusedBy(table)
                    .forEach(key -> accept("folders named " + key + "=... are ignored: the table has no such column"));
            input.unnamedFolders(table)
                    .forEach(folder -> accept("the folder " + folder + " gives no value, since it is not in the path"
                            + " that was given. To use it, give a path that has it"));
        }
    }

    /** Names every value that a folder has given to some row. */
    void ofValuesGiven(List<Input> inputs) {
        Map<String, Set<String>> byColumn = inputs.stream()
                .flatMap(input -> input.folders().given().stream())
                .collect(Collectors.groupingBy(
                        folder -> folder.split("=", 2)[0],
                        LinkedHashMap::new,
                        Collectors.toCollection(LinkedHashSet::new)));
        byColumn.forEach((column, folders) ->
                accept("rows that lack " + column + " take it from their folders: " + String.join(", ", folders)));
    }
}
