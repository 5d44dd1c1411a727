package io.tidewater.api.checkpoint;

/**
 * What the cluster did for a checkpoint, which shows why one was slow. A checkpoint can take several passes, such as one for each tablet.
 * The times are then those of the slowest. The rest of a checkpoint's time goes to its seal and its commit.
 *
 * @param queuedMillis from the checkpoint's arrival until a core began its pass
 * @param encodingMillis from then until the last data file was made
 * @param uploadingMillis from then until the store had every data file
 * @param files how many data files all its passes wrote
 * @param bytes the size of those files
 */
public record CheckpointWork(long queuedMillis, long encodingMillis, long uploadingMillis, long files, long bytes) {
    /** This work and the other together. */
    public CheckpointWork and(CheckpointWork other) {
        CheckpointWork slower = millis() >= other.millis() ? this : other;
        return new CheckpointWork(
                slower.queuedMillis,
                slower.encodingMillis,
                slower.uploadingMillis,
                files + other.files,
                bytes + other.bytes);
    }

    private long millis() {
        return queuedMillis + encodingMillis + uploadingMillis;
    }
}
