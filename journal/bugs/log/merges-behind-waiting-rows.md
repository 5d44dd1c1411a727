# A full tablet's merges waited behind its rows

With more rows offered to one tablet than its log could store, checkpoints took 9 to 25 s while cores were idle.

The log had one queue. A checkpoint's seal went to its front, but the records that commit the merge and the version went to its back, behind every append that
had been let in. At 50 MB a second, 9 to 25 s is 450 MB to 1.2 GB of rows, which the default row memory allows. A tablet makes one merge
at a time, so each merge waited that long. So did each pack's record, which is what frees memory.

Seals, merges, versions, retirements and packs now have a queue of their own, which is sent first. They concern only rows that are stored already, and whether a record is
valid is decided when it is applied. They always pass, and not only when the log is full, so the simulator tries the new order in every seed.

This cause was found by reading the code. The change had not been timed by itself when this was written.
