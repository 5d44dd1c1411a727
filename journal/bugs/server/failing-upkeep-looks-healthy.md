# A log that could not be trimmed, and maintenance that always failed, showed as healthy

**Found by** an independent model-run test of the operator's tools. The second half had been a lead.

**How it showed.** A proxy refused a shard's snapshots, and its log grew for two minutes. In another run a data file was
missing, and every round of maintenance failed. Both times `status` was healthy and `tidewater_stalled` was 0.

**Cause.** Stalls are noticed in a shard's repeated chores and in its debts to callers. These two jobs were neither, and only logged their failures.

**Fix.** A snapshot counts as unfinished work from its first attempt until one is stored, and maintenance from its first
failure until a round succeeds. An idle shard never tried a failed snapshot again, so its stall would have stayed. It now does at each `pack-interval`.

**Tests.** `StallTest.aLogThatCannotBeTrimmed` and `maintenanceThatKeepsFailing` failed before the fix.

**Cost.** A table with a missing file now pages somebody even if nobody reads it. After the store heals, the stall can stay for one `pack-interval`.
