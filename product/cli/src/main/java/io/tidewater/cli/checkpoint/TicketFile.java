package io.tidewater.cli.checkpoint;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Wire;
import io.tidewater.cli.terminal.Terminal;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Saved tickets: one JSON object a line, as {@code seal} prints them. */
final class TicketFile {
    private TicketFile() {}

    static List<Ticket> read(String file, Terminal terminal) throws IOException {
        List<Ticket> tickets;
        try (InputStream in = file.equals("-") ? terminal.in() : Files.newInputStream(Path.of(file))) {
            tickets = Wire.JSON
                    .readerFor(Ticket.class)
                    .with(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                    .<Ticket>readValues(in)
                    .readAll();
        } catch (JsonProcessingException _) {
            throw notTickets(file);
        }
        if (tickets.isEmpty() || tickets.contains(null)) {
            throw refusal(file + " holds no ticket");
        }
        if (tickets.stream()
                .anyMatch(
                        ticket -> ticket.table() == null || ticket.tableId() == null || ticket.generations() == null)) {
            throw notTickets(file);
        }
        if (tickets.stream().map(Ticket::table).distinct().count() < tickets.size()) {
            throw refusal(file + " holds two tickets for one table: keep the later, which covers both");
        }
        return tickets;
    }

    private static TidewaterException notTickets(String file) {
        return refusal(file + " is not what `tidewater seal` prints");
    }

    private static TidewaterException refusal(String message) {
        return new TidewaterException(ErrorCode.BAD_TICKET, message);
    }
}
