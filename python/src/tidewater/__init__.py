"""The Python client of Tidewater.

`stream`, `checkpoint`, `scan`, `transaction` and `stage` use the cluster at `TIDEWATER_URL`.
`connect` gives a client with every operation.
"""

from ._checkpoint import Progress, Ticket
from ._client import Client, checkpoint, connect, scan, stage, stream, transaction
from ._errors import ErrorCode, TidewaterError
from ._results import Receipt, Scan
from ._stream import Stream
from ._tables import StreamState, Table
from ._transaction import Transaction, TransactionState

__all__ = [
    "Client",
    "ErrorCode",
    "Progress",
    "Receipt",
    "Scan",
    "Stream",
    "StreamState",
    "Table",
    "Ticket",
    "TidewaterError",
    "Transaction",
    "TransactionState",
    "checkpoint",
    "connect",
    "scan",
    "stage",
    "stream",
    "transaction",
]
