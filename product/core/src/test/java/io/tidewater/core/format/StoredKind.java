package io.tidewater.core.format;

import io.tidewater.core.format.backup.Change;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.format.backup.RunEntry;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.MergeList;
import io.tidewater.core.format.snapshot.Snapshot;
import java.util.List;

/** A kind of object that is stored as CBOR. */
record StoredKind(String name, Envelope envelope, Class<?> type) {
    static final List<StoredKind> ALL = List.of(
            new StoredKind("added-bucket", Envelope.CLUSTER, AddedBucket.class),
            new StoredKind("cluster", Envelope.CLUSTER, ClusterFile.class),
            new StoredKind("cluster-map", Envelope.MAP, ClusterMap.class),
            new StoredKind("file-list", Envelope.FILE_LIST, FileList.class),
            new StoredKind("heartbeat", Envelope.HEARTBEAT, Heartbeat.class),
            new StoredKind("identity", Envelope.CLUSTER, Identity.class),
            new StoredKind("index-part", Envelope.BACKUP, IndexPart.class),
            new StoredKind("log", Envelope.LOG, LogObject.class),
            new StoredKind("merge-list", Envelope.MERGE_LIST, MergeList.class),
            new StoredKind("run-entry", Envelope.BACKUP, RunEntry.class),
            new StoredKind("snapshot", Envelope.SNAPSHOT, Snapshot.class),
            new StoredKind("trash", Envelope.TRASH, TrashList.class),
            new StoredKind("trash-fate", Envelope.TRASH_FATE, TrashFate.class),
            new StoredKind("change", Envelope.BACKUP, Change.class),
            new StoredKind("usage-day", Envelope.USAGE, UsageDay.class));

    /** The level that added the whole kind. */
    int since() {
        Since since = type.getAnnotation(Since.class);
        return since == null ? Levels.FIRST : since.value();
    }
}
