package io.tidewater.store.http;

import static io.tidewater.store.http.Answer.text;

import java.io.IOException;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** S3's listing, which Google Cloud Storage has too. */
public enum ListObjectsV2 implements Listing {
    INSTANCE;

    @Override
    public SortedMap<String, String> query(String prefix, String after, String token) {
        var query = new TreeMap<>(Map.of("list-type", "2", "prefix", prefix));
        if (!token.isEmpty()) {
            query.put("continuation-token", token);
        } else if (!after.isEmpty()) {
            query.put("start-after", after);
        }
        return query;
    }

    @Override
    public Found read(Answer answer, String after) throws IOException {
        XmlElement page = answer.expectXml("ListBucketResult");
        String truncated = text(page, "IsTruncated");
        String token = truncated.equals("true") ? text(page, "NextContinuationToken") : "";
        if (!truncated.equals("false") && token.isEmpty()) {
            throw Listing.hasNoEnd();
        }
        if (!page.getElementsByName("Error").isEmpty()) {
            throw Listing.holdsOtherThings();
        }
        return new Found(
                page.getElementsByName("Contents").stream()
                        .map(object -> text(object, "Key"))
                        .toList(),
                token);
    }
}
