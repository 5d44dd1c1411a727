package io.tidewater.cli.terminal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Lines of aligned columns, for people. */
public final class TextTable {
    private final List<List<String>> rows = new ArrayList<>();
    private int[] widths = {};

    public TextTable row(Object... cells) {
        rows.add(Arrays.stream(cells).map(cell -> printable(cell.toString())).toList());
        return this;
    }

    /** Users' text must not move the cursor or break a line. */
    private static String printable(String text) {
        var shown = new StringBuilder();
        text.codePoints().forEach(c -> {
            switch (c) {
                case '\n' -> shown.append("\\n");
                case '\t' -> shown.append("\\t");
                default -> shown.append(Character.isISOControl(c) ? "\\x%02x".formatted(c) : Character.toString(c));
            }
        });
        return shown.toString();
    }

    /** Gives the lines so far and forgets them. Later lines keep at least these widths. */
    public String drain() {
        String lines = toString();
        rows.clear();
        return lines;
    }

    @Override
    public String toString() {
        for (List<String> row : rows) {
            widths = Arrays.copyOf(widths, Math.max(widths.length, row.size()));
            for (int i = 0; i < row.size(); i++) {
                widths[i] = Math.max(widths[i], row.get(i).length());
            }
        }
        return rows.stream().map(this::line).collect(Collectors.joining("\n"));
    }

    private String line(List<String> cells) {
        var line = new StringBuilder();
        for (int i = 0; i < cells.size(); i++) {
            line.append(cells.get(i)).repeat(' ', widths[i] - cells.get(i).length() + 2);
        }
        return line.toString().stripTrailing();
    }
}
