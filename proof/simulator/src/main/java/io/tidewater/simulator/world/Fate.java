package io.tidewater.simulator.world;

/** What becomes of a request to the store. */
public enum Fate {
    SUCCEEDS,
    /** Nothing is stored. A 500 and a conditional write's 409 both look like this. */
    FAILS,
    THROTTLED,
    /** Nothing is stored and no answer comes. */
    VANISHES,
    LANDS_BUT_FAILS,
    LANDS_UNANSWERED,
    /** It is reported as failed, and lands long afterwards. */
    LANDS_LATE,
    /** It succeeds, and a copy lands again long afterwards. */
    REPEATS,
    /** It lands and is answered, but only after a long time. */
    STALLS,
    /** It waits, without landing, until its rule is lifted. */
    HELD
}
