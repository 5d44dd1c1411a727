package io.tidewater.api.checkpoint;

import io.tidewater.api.table.TableName;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The name under which the Iceberg catalog serves exactly one receipt: {@code web.clicks@ID}. The id is the key of the
 * receipt's metadata file, spelt without the dots and slashes at which engines split names.
 */
public final class PinnedName {
    public static final char SEPARATOR = '@';

    private static final String FOLDER = "objects/";
    private static final String EXTENSION = ".metadata.json";
    private static final Pattern ID = Pattern.compile("[\\w-]{1,100}~[\\w-]{1,100}~[\\w-]{1,200}");

    private PinnedName() {}

    public static String of(Receipt receipt) {
        return receipt.table().toString() + SEPARATOR + idOf(receipt);
    }

    public static String idOf(Receipt receipt) {
        String key = metadataKey(receipt);
        String id = key.substring(FOLDER.length(), key.length() - EXTENSION.length());
        return id.replace('/', '~');
    }

    /** The receipt's metadata file, relative to the store. */
    public static String metadataKey(Receipt receipt) {
        return receipt.metadataLocation().substring(receipt.metadataLocation().lastIndexOf(FOLDER));
    }

    /** The key that a whole pinned name stands for, if it is a name of this table. */
    public static Optional<String> metadataKey(TableName table, String pinnedName) {
        String prefix = table.toString() + SEPARATOR;
        return pinnedName.startsWith(prefix) ? metadataKey(pinnedName.substring(prefix.length())) : Optional.empty();
    }

    /** The key that an id stands for. Whatever the id, it can only be a key of Iceberg metadata. */
    public static Optional<String> metadataKey(String id) {
        return ID.matcher(id).matches() ? Optional.of(FOLDER + id.replace('~', '/') + EXTENSION) : Optional.empty();
    }
}
