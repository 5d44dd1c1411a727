package io.tidewater.store.http;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A bucket and a prefix in it, spelt as Iceberg's readers expect.
 *
 * @param authority the bucket's name, and on Azure its account's host too
 * @param prefix empty, or ending with a slash
 */
public record StoreUrl(Cloud cloud, String authority, String prefix) {
    /** The kinds of store. */
    @SuppressWarnings("ImmutableEnumChecker") // A pattern never changes.
    public enum Cloud {
        S3(
                "s3://",
                "[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]",
                "BUCKET",
                "a bucket of 3 to 63 lower-case letters, digits, dots or hyphens"),
        GOOGLE(
                "gs://",
                "[a-z0-9][a-z0-9._-]{1,220}[a-z0-9]",
                "BUCKET",
                "a bucket of lower-case letters, digits, dots, hyphens or underscores"),
        AZURE(
                "abfss://",
                "[a-z0-9][a-z0-9-]{1,61}[a-z0-9]@[a-z0-9]{3,24}\\.dfs\\.core\\.(?:windows\\.net|usgovcloudapi\\.net|chinacloudapi\\.cn)",
                "CONTAINER@ACCOUNT.dfs.core.windows.net",
                "a container of 3 to 63 lower-case letters, digits or hyphens");

        private final String scheme;
        private final Pattern pattern;
        private final String form;
        private final String rule;

        Cloud(String scheme, String authority, String form, String rule) {
            this.scheme = scheme;
            this.pattern = Pattern.compile(scheme + "(" + authority + ")((?:/[\\w.=-]+)*)/?");
            this.form = scheme + form + "/PREFIX";
            this.rule = rule;
        }
    }

    public static StoreUrl parse(String url) {
        Cloud cloud = Arrays.stream(Cloud.values())
                .filter(each -> url.startsWith(each.scheme))
                .findFirst()
                .orElseThrow(() -> refusal(
                        url,
                        "is not of the form %s, %s or %s"
                                .formatted(Cloud.S3.form, Cloud.GOOGLE.form, Cloud.AZURE.form)));
        Matcher parts = cloud.pattern.matcher(url);
        if (!parts.matches() || (parts.group(2) + "/").matches(".*/\\.\\.?/.*")) {
            throw refusal(
                    url,
                    "is not of the form %s, with %s, and a prefix of letters, digits and _ . = - /"
                            .formatted(cloud.form, cloud.rule));
        }
        if (cloud == Cloud.S3 && parts.group(1).matches(".*--xa?-s3")) {
            throw refusal(url, "is a directory bucket, whose listings are not in order: use a general purpose one");
        }
        String path = parts.group(2);
        return new StoreUrl(cloud, parts.group(1), path.isEmpty() ? "" : path.substring(1) + "/");
    }

    /** A query is left out, since it may be a signature. */
    private static TidewaterException refusal(String url, String fault) {
        return new TidewaterException(
                ErrorCode.BAD_REQUEST, "the store \"" + url.replaceFirst("\\?.*", "?...") + "\" " + fault);
    }

    /** The name of the bucket, or of Azure's container. */
    public String bucket() {
        return cloud == Cloud.AZURE ? authority.substring(0, authority.indexOf('@')) : authority;
    }

    /** On Azure, {@code ACCOUNT.dfs.core.windows.net}. Empty elsewhere. */
    public String accountHost() {
        return cloud == Cloud.AZURE ? authority.substring(authority.indexOf('@') + 1) : "";
    }

    public String locationOf(String key) {
        return cloud.scheme + authority + "/" + prefix + key;
    }
}
