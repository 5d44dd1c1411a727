package io.tidewater.store.http;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A parsed {@code s3://BUCKET/PREFIX}. The prefix is empty or ends with a slash. */
public record StoreUrl(String bucket, String prefix) {
    private static final Pattern FORM = Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[\\w.=-]+)*)/?");

    public static StoreUrl parse(String url) {
        Matcher parts = FORM.matcher(url);
        if (!parts.matches() || (parts.group(2) + "/").matches(".*/\\.\\.?/.*")) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "the store \"" + url
                            + "\" is not of the form s3://BUCKET/PREFIX, with a bucket of 3 to 63 lower-case"
                            + " letters, digits, dots or hyphens, and a prefix of letters, digits and _ . = - /");
        }
        if (parts.group(1).matches(".*--xa?-s3")) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "the store \"" + url
                            + "\" is a directory bucket, whose listings are not in order: use a general purpose one");
        }
        String path = parts.group(2);
        return new StoreUrl(parts.group(1), path.isEmpty() ? "" : path.substring(1) + "/");
    }

    public String locationOf(String key) {
        return "s3://" + bucket + "/" + prefix + key;
    }
}
