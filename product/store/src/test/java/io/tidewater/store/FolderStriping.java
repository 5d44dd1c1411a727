package io.tidewater.store;

/** For keys of the form {@code objects/GROUP/NAME}. */
final class FolderStriping implements Striping {
    @Override
    public int stripeOf(String key, int first) {
        return (spansGroups(key) ? 0 : Integer.parseInt(key.split("/", -1)[1])) % first;
    }

    @Override
    public boolean spansGroups(String prefix) {
        return prefix.split("/", -1).length < 3;
    }
}
