package io.tidewater.core.shard.state;

import io.tidewater.core.format.record.LogRecord;
import java.util.ArrayList;
import java.util.List;

/** Committed objects that the log has since let go of, until trash objects list them. */
public final class Garbage {
    private final List<String> packs;
    private final List<String> files;

    Garbage(List<String> packs, List<String> files) {
        this.packs = new ArrayList<>(packs);
        this.files = new ArrayList<>(files);
    }

    public List<String> packs() {
        return List.copyOf(packs);
    }

    /** Data and metadata files, which a receipt may still reach. */
    public List<String> files() {
        return List.copyOf(files);
    }

    void addPack(String key) {
        packs.add(key);
    }

    void addFile(String key) {
        files.add(key);
    }

    void apply(LogRecord.Filed filed) {
        packs.subList(0, filed.packs()).clear();
        files.subList(0, filed.files()).clear();
    }
}
