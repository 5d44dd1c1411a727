package io.tidewater.server.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.rows.RowChecker;
import io.tidewater.formats.RowFormats;
import io.tidewater.formats.batch.Reading;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Parameters;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The body of a stream's append, a commit or a part. It usually goes to the table's owner as it came. The owner knows no query
 * parameters, so if the request says how to read its values, this node reads them and passes them on as Arrow.
 *
 * @param asked the query parameters that say so, or the empty string
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record SentRows(RowFormat format, byte[] bytes, Reading reading, String asked) {
    private static final List<String> PARAMETERS = List.of("cut_nanoseconds", "binary", "epoch_unit");

    /** The request's query parameters, which may be those of its route and those for reading values. */
    static Parameters parametersOf(Exchange exchange, String... ofRoute) {
        return exchange.parameters()
                .only(Stream.concat(Stream.of(ofRoute), PARAMETERS.stream()).toArray(String[]::new));
    }

    static SentRows takeFrom(Exchange exchange) {
        Parameters given = exchange.parameters();
        RowFormat format = exchange.hasContentType(Answer.ARROW) ? RowFormat.ARROW : RowFormat.JSONL;
        Reading reading = PostedFormat.readingOf(given, _ -> {});
        if (format == RowFormat.ARROW && (reading.binary() != null || reading.epochUnit() != null)) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "binary and epoch_unit apply only to JSON");
        }
        String asked = PARAMETERS.stream()
                .flatMap(name -> given.text(name).map(value -> name + "=" + value).stream())
                .collect(Collectors.joining("&"));
        return new SentRows(format, exchange.takeBody(), reading, asked);
    }

    boolean needsConverting() {
        return !asked.isEmpty() && bytes.length > 0;
    }

    SentRows convertedFor(TableDefinition table) {
        return convertedBy(reading.into(table), table);
    }

    /** The same for rows that can only be a repeat, whose first copy may have been rounded under earlier rules. */
    SentRows convertedAsRepeatFor(TableDefinition table) {
        return convertedBy(reading, table);
    }

    private SentRows convertedBy(Reading how, TableDefinition table) {
        byte[] arrow = RowFormats.toPlainArrow(format, bytes, table.schema(), how, RowChecker.MOST_DECODED_BYTES);
        return new SentRows(RowFormat.ARROW, arrow, Reading.PLAIN, "");
    }

    /** Bytes that are equal for two requests only if both have the same body, and read it in the same way. */
    byte[] identity() {
        byte[] how = asked.getBytes(UTF_8);
        return how.length == 0
                ? bytes
                : ByteBuffer.allocate(how.length + bytes.length)
                        .put(how)
                        .put(bytes)
                        .array();
    }
}
