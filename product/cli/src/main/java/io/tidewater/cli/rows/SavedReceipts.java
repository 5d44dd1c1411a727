package io.tidewater.cli.rows;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.tidewater.api.checkpoint.Position;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Wire;
import io.tidewater.cli.terminal.Terminal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Receipts in a file: one JSON object a line, as {@code checkpoint --json} prints them. The last for a table counts. */
final class SavedReceipts {
    private SavedReceipts() {}

    static Receipt read(String file, TableName table, Terminal terminal) throws IOException {
        return find(file, textOf(file, terminal), table, ErrorCode.BAD_REQUEST);
    }

    /** The position that was given, or the one in that file, by itself or in a receipt. */
    static String position(String given, TableName table, Terminal terminal) throws IOException {
        if (Position.isOne(given)) {
            return given;
        }
        if (!given.equals("-") && (given.isEmpty() || !Files.exists(Path.of(given)))) {
            throw new TidewaterException(
                    ErrorCode.BAD_POSITION,
                    "\"" + given
                            + "\" is neither a position nor a file. To read from the first row, use --since start");
        }
        String text = textOf(given, terminal);
        String position = Position.isOne(text)
                ? text
                : find(given, text, table, ErrorCode.BAD_POSITION).position();
        if (position == null) {
            throw new TidewaterException(
                    ErrorCode.BAD_POSITION,
                    "the receipt in " + given + " has no position, as those of release 0.1 have none."
                            + " To read from the first row, use --since start");
        }
        return position;
    }

    private static String textOf(String file, Terminal terminal) throws IOException {
        byte[] bytes = file.equals("-") ? terminal.in().readAllBytes() : Files.readAllBytes(Path.of(file));
        return new String(bytes, StandardCharsets.UTF_8).strip();
    }

    private static Receipt find(String file, String text, TableName table, ErrorCode code) throws IOException {
        List<Receipt> receipts;
        try {
            receipts =
                    Wire.JSON.readerFor(Receipt.class).<Receipt>readValues(text).readAll();
        } catch (JsonProcessingException _) {
            throw new TidewaterException(code, file + " is not what `tidewater checkpoint --json` prints");
        }
        return receipts.reversed().stream()
                .filter(receipt -> receipt != null && table.equals(receipt.table()))
                .filter(receipt -> Objects.nonNull(receipt.metadataLocation()))
                .findFirst()
                .orElseThrow(() -> new TidewaterException(code, file + " holds no receipt for " + table));
    }
}
