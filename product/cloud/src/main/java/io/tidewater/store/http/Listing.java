package io.tidewater.store.http;

import java.io.IOException;
import java.util.List;
import java.util.SortedMap;

/** How a kind of store is asked for a page of keys, and how it answers. Keys are whole, and an empty text stands for none. */
public interface Listing {
    /** One page. Its token asks for the next, and is empty on the last. */
    record Found(List<String> keys, String token) {}

    SortedMap<String, String> query(String prefix, String after, String token);

    Found read(Answer answer, String after) throws IOException;

    /** A taker that took such a page for the last would miss a newer snapshot (rule R4). */
    static IOException hasNoEnd() {
        return new IOException("the store's listing does not say where it ends");
    }

    static IOException holdsOtherThings() {
        return new IOException("the store's listing holds something other than the keys that were asked for");
    }
}
