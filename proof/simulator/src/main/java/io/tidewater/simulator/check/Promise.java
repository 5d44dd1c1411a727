package io.tidewater.simulator.check;

/** The statements of docs/guarantees.md, under the names that they have there. */
public enum Promise {
    AcknowledgedRowsAppearOnce,
    BatchesAreAtomic,
    NoInventedRows,
    ReadsNeverGoBack,
    OffsetsAreExact,
    CommitsAreAtomic,
    CursorsMatchCommits,
    FencedCommitsStoreNothing,
    JobsReachEveryOutputOnce,
    DeletesRemoveEarlierRows,
    OnlyAskedRowsAreRemoved,
    ReplacesAreAtomic,
    CheckpointCoversEarlierWrites,
    ReceiptsStayReadable,
    SinceGivesExactlyTheNewRows,
    MergeCommitsAtMostOnce,
    MarksNeverGoBack,
    NoCheckpointState,
    LostClaimCommitsNothing,
    ListingsAreCurrent,
    EverythingFinishes,
    TheRestFinishes,
    FailuresAreExplicit,
    OnlyLiveDataRemains,
    RestoresAreExact,
    KeyedRowsHaveOneOrder,
    OneRowStandsForEachKey;

    public AssertionError broken(String how) {
        return new AssertionError(this + ": " + how);
    }
}
