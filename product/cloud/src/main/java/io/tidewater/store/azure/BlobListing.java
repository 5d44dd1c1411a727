package io.tidewater.store.azure;

import static io.tidewater.store.http.Answer.text;

import io.tidewater.store.RefusedException;
import io.tidewater.store.http.Answer;
import io.tidewater.store.http.Listing;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** Azure's List Blobs. */
enum BlobListing implements Listing {
    INSTANCE;

    static final String HIERARCHICAL =
            "is in an account with a hierarchical namespace (Data Lake Storage), whose listings are not in the order of their keys."
                    + " Use an account without one";

    @Override
    public SortedMap<String, String> query(String prefix, String after, String token) {
        var query = new TreeMap<>(Map.of("restype", "container", "comp", "list", "maxresults", "1000"));
        if (!prefix.isEmpty()) {
            query.put("prefix", prefix);
        }
        if (!token.isEmpty()) {
            query.put("marker", token);
        } else if (!after.isEmpty()) {
            query.put("startFrom", after);
        }
        return query;
    }

    @Override
    public Found read(Answer answer, String after) throws IOException {
        XmlElement page = answer.expectXml("EnumerationResults");
        if (page.getElementsByName("NextMarker").size() != 1
                || page.getElementsByName("Blobs").size() != 1) {
            throw Listing.hasNoEnd();
        }
        List<XmlElement> blobs = page.getElementByName("Blobs").getElementsByName("Blob");
        // An account can be converted while it is in use.
        if (blobs.stream()
                .flatMap(blob -> blob.getElementsByName("Properties").stream())
                .anyMatch(properties -> !text(properties, "ResourceType").isEmpty())) {
            throw new RefusedException("it " + HIERARCHICAL);
        }
        // A listing from a name includes that name.
        return new Found(
                blobs.stream()
                        .map(blob -> text(blob, "Name"))
                        .filter(name -> after.isEmpty() || !name.equals(after))
                        .toList(),
                text(page, "NextMarker"));
    }
}
