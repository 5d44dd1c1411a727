package io.tidewater.store.azure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** An account's key, or one that Azure has delegated. Thread-safe. */
final class SharedKey {
    /** In the order in which they are signed. */
    private static final List<String> STANDARD_HEADERS = List.of(
            "content-encoding",
            "content-language",
            "content-length",
            "content-md5",
            "content-type",
            "date",
            "if-modified-since",
            "if-match",
            "if-none-match",
            "if-unmodified-since",
            "range");

    private final Mac mac;

    private SharedKey(byte[] key) throws GeneralSecurityException {
        mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
    }

    /** @param origin where the key came from, for the refusal of a bad one */
    static SharedKey decode(String base64, String origin) {
        try {
            return new SharedKey(Base64.getDecoder().decode(base64.strip()));
        } catch (IllegalArgumentException | GeneralSecurityException _) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, origin + " is not a storage account's key, in Base64");
        }
    }

    String signature(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        synchronized (mac) {
            return Base64.getEncoder().encodeToString(mac.doFinal(bytes));
        }
    }

    /** The {@code Authorization} header of a request whose path is encoded, and whose query is not. */
    String authorization(
            String account,
            HttpMethod method,
            String path,
            SortedMap<String, String> query,
            SortedMap<String, String> headers) {
        var text = new StringBuilder(384).append(method.name()).append('\n');
        for (String name : STANDARD_HEADERS) {
            String value = headers.getOrDefault(name, "");
            text.append(name.equals("content-length") && value.equals("0") ? "" : value)
                    .append('\n');
        }
        headers.forEach((name, value) -> {
            if (name.startsWith("x-ms-")) {
                text.append(name).append(':').append(value).append('\n');
            }
        });
        text.append('/').append(account).append(path);
        var lowered = new TreeMap<String, String>();
        query.forEach((name, value) -> lowered.put(name.toLowerCase(Locale.ROOT), value));
        lowered.forEach(
                (name, value) -> text.append('\n').append(name).append(':').append(value));
        return "SharedKey " + account + ":" + signature(text.toString());
    }
}
