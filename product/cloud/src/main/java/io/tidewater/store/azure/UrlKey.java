package io.tidewater.store.azure;

import static io.tidewater.store.http.Answer.text;

import io.tidewater.store.http.Percent;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/**
 * A key that makes shared access signatures, each of which reads one blob.
 *
 * @param delegation the parameters that describe a user delegation key, in the order in which they are signed. None for an account's key
 */
record UrlKey(SharedKey key, Map<String, String> delegation, Instant expiry) {
    /** It fixes which fields are signed. */
    private static final String VERSION = "2020-12-06";

    static UrlKey ofAccount(SharedKey key) {
        return new UrlKey(key, Map.of(), Instant.MAX);
    }

    /** From the answer to Get User Delegation Key. */
    static UrlKey delegated(XmlElement answer) throws IOException {
        var fields = new LinkedHashMap<String, String>();
        fields.put("skoid", text(answer, "SignedOid"));
        fields.put("sktid", text(answer, "SignedTid"));
        fields.put("skt", text(answer, "SignedStart"));
        fields.put("ske", text(answer, "SignedExpiry"));
        fields.put("sks", text(answer, "SignedService"));
        fields.put("skv", text(answer, "SignedVersion"));
        try {
            return new UrlKey(
                    SharedKey.decode(text(answer, "Value"), "the key that the store has delegated"),
                    fields,
                    Instant.parse(text(answer, "SignedExpiry")));
        } catch (DateTimeParseException e) {
            throw new IOException("the key that the store has delegated has no expiry", e);
        }
    }

    /** Azure takes no fractions of a second. */
    static String spelt(Instant time) {
        return time.truncatedTo(ChronoUnit.SECONDS).toString();
    }

    /** @param blob {@code ACCOUNT/CONTAINER/NAME}, not encoded */
    String queryToRead(String blob, Instant until) {
        String end = spelt(until.isAfter(expiry) ? expiry : until);
        var signed = new ArrayList<>(List.of("r", "", end, "/blob/" + blob));
        signed.addAll(delegation.values());
        // No stored policy, or else no other principals and no correlation id. Then no limit on address or protocol.
        signed.addAll(Collections.nCopies(delegation.isEmpty() ? 3 : 5, ""));
        signed.addAll(List.of(VERSION, "b"));
        // No snapshot, no encryption scope, and none of the five headers that an answer can be given.
        signed.addAll(Collections.nCopies(7, ""));
        var query = new TreeMap<>(delegation);
        query.putAll(Map.of(
                "sp", "r", "se", end, "sv", VERSION, "sr", "b", "sig", key.signature(String.join("\n", signed))));
        return Percent.query(query);
    }
}
