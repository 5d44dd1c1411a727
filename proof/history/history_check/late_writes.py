"""Finds the uploads that docs/guarantees.md lets stay, because they landed after the last sweep for them.

That takes minutes by default, but the check's waiting periods are shorter than its faults.
"""

import re
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime

# The blob service's README describes these lines.
LOG_THE_TRAIL = "-Dorg.slf4j.simpleLogger.log.io.tidewater.blob.s3.Trail=debug"
_STEP = re.compile(r"^(\S+) .*Trail - (\w+) (\S+/objects/\S+)")
# docs/format.md: the objects of one upload have its number.
_ONE_UPLOAD = re.compile(r".*[/-]\d{12}-")
_TABLE_FOLDER = re.compile(r".*/objects/tables/[^/]+/")


def late_writes(trail: Iterable[str], tables_dropped: bool) -> dict[str, float]:
    """Those that came after their own deletion, after a look for that very upload, or into a folder that had gone.

    A living table's folder is listed too, and outlives all that it held then, so only a dropped table's can have gone.
    Each has the Unix time at which it was last stored.
    """
    late: set[str] = set()
    stored_at: dict[str, str] = {}
    done: dict[tuple[str, str], int] = defaultdict(lambda: -1)
    by_folder: dict[str, set[str]] = defaultdict(set)
    for time, found in enumerate(filter(None, map(_STEP.search, trail))):
        date, step, key = found.groups()
        done[step, key] = time
        if step == "stored":
            stored_at[key] = date
            upload = _ONE_UPLOAD.match(key)
            if ("deleting", key) in done or (upload and ("listing", upload[0]) in done):
                late.add(key)
            if tables_dropped and (folder := _TABLE_FOLDER.match(key)):
                by_folder[folder[0]].add(key)
    for prefix, keys in by_folder.items():
        earlier = {key for key in keys if done["stored", key] < done["listing", prefix]}
        if earlier and all(("deleting", key) in done for key in earlier):
            late |= keys - earlier
    return {key: datetime.fromisoformat(stored_at[key]).timestamp() for key in late}
