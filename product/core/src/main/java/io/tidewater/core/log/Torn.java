package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.format.LogFolder;
import java.util.List;

/** What was read does not fit together, which is harmless if a newer snapshot explains it. */
final class Torn extends TidewaterException {
    private static final long serialVersionUID = 1;

    /** If a trim is the cause, one of these has its snapshot or marker. */
    final transient List<LogFolder> folders;

    Torn(LogFolder folder, String key, String how) {
        super(ErrorCode.CORRUPT, "object " + key + " " + how);
        this.folders = List.of(folder);
    }

    /** Of the object that should follow the state, whose own last object may be a link in a trimmed hole. */
    Torn(LogState state, String how) {
        super(ErrorCode.CORRUPT, "object " + state.keyAt(state.position() + 1) + " " + how);
        this.folders = state.foldersAfter(state.position() - 1);
    }
}
