"""Appends the ids 0, 1, 2... to a table, and checkpoints and reads now and then, until its input ends. Prints how many."""

import select
import sys

import tidewater

BATCH = 100

table, sent = sys.argv[1], 0
with tidewater.stream(table, "job") as stream:
    while not select.select([sys.stdin], [], [], 0.02)[0]:
        stream.append([{"id": sent + row} for row in range(BATCH)], cursor=str(sent + BATCH))
        sent += BATCH
        if sent % (50 * BATCH) == 0:
            stream.flush()
            assert tidewater.checkpoint(table).to_arrow().num_rows == sent
            assert tidewater.scan(table).to_arrow().num_rows == sent
print(sent)
