package io.tidewater.simulator.check;

/** The statements of docs/guarantees.md, under the names that they have there. */
public enum Promise {
    AcknowledgedRowsAppearOnce,
    ValuesKeepTheirColumns,
    BatchesAreAtomic,
    NoInventedRows,
    ReadsNeverGoBack,
    OffsetsAreExact,
    OnlyNamedRowsGo,
    DeletedRowsStayDeleted,
    ErasedRowsLeaveTheBucket,
    CheckpointCoversEarlierWrites,
    ReceiptsStayReadable,
    ConsecutiveReadsHoldEveryRowOnce,
    MergeCommitsAtMostOnce,
    MarksNeverGoBack,
    NoCheckpointState,
    LostClaimCommitsNothing,
    EverythingFinishes,
    TheRestFinishes,
    FailuresAreExplicit,
    OnlyLiveDataRemains;

    public AssertionError broken(String how) {
        return new AssertionError(this + ": " + how);
    }
}
