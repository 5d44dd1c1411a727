"""Where a scan keeps the rows that it may not give out yet."""

from collections import deque
from tempfile import TemporaryFile
from typing import IO

import pyarrow as pa

_MEMORY_BYTES = 64 << 20


class HeldRows:
    """A queue of batches, of which those that do not fit in memory wait in a temporary file."""

    def __init__(self, schema: pa.Schema) -> None:
        self._schema = schema
        # A batch, or its start and length in the file.
        self._batches: deque[pa.RecordBatch | tuple[int, int]] = deque()
        self._memory_bytes = 0
        self._file: IO[bytes] | None = None
        self._file_failed = False

    def __len__(self) -> int:
        return len(self._batches)

    @property
    def overflows(self) -> bool:
        """Whether batches must be taken out, since there is no disk to hold them."""
        return self._memory_bytes > _MEMORY_BYTES

    def add(self, batch: pa.RecordBatch) -> None:
        size = batch.get_total_buffer_size()
        if self._memory_bytes + size > _MEMORY_BYTES and not self._file_failed and (place := self._write(batch)):
            self._batches.append(place)
        else:
            self._memory_bytes += size
            self._batches.append(batch)

    def take(self) -> pa.RecordBatch:
        oldest = self._batches.popleft()
        if not isinstance(oldest, tuple):
            self._memory_bytes -= oldest.get_total_buffer_size()
            return oldest
        assert self._file is not None
        start, length = oldest
        self._file.seek(start)
        return pa.ipc.read_record_batch(self._file.read(length), self._schema)

    def clear(self) -> None:
        if self._file is not None:
            self._file.close()
        self._batches.clear()
        self._memory_bytes, self._file = 0, None

    def _write(self, batch: pa.RecordBatch) -> tuple[int, int] | None:
        """Unbuffered, so that a full disk fails this write and no later read."""
        message = batch.serialize()
        try:
            self._file = self._file or TemporaryFile(buffering=0)  # noqa: SIM115
            start = self._file.seek(0, 2)
            self._file_failed = self._file.write(message) < len(message)
        except OSError as error:
            # A signal handler may raise such an error too, but one without a number.
            if error.errno is None:
                raise
            self._file_failed = True
        return None if self._file_failed else (start, len(message))
