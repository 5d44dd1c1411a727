"""The Python client of Tidewater.

`stream`, `checkpoint`, `scan`, `get`, `transaction`, `job` and `stage` use the cluster at `TIDEWATER_URL`.
`connect` gives a client with every operation.
"""

from ._client import Client, checkpoint, connect, get, job, scan, stage, stream, transaction
from ._delete import Deletion
from ._errors import ErrorCode, TidewaterError
from ._namespaces import Namespace
from ._read._checkpoint import Progress, Ticket
from ._read._results import CheckpointWork, Receipt, Scan
from ._stats import Activity, NamespaceUsage, Ranking, TableStats, Top, Usage
from ._tables import Retention, StreamState, Table
from ._write._job import Job, JobOutput, JobState
from ._write._stream import Stream
from ._write._transaction import Transaction, TransactionState

__all__ = [
    "Activity",
    "CheckpointWork",
    "Client",
    "Deletion",
    "ErrorCode",
    "Job",
    "JobOutput",
    "JobState",
    "Namespace",
    "NamespaceUsage",
    "Progress",
    "Ranking",
    "Receipt",
    "Retention",
    "Scan",
    "Stream",
    "StreamState",
    "Table",
    "TableStats",
    "Ticket",
    "TidewaterError",
    "Top",
    "Transaction",
    "TransactionState",
    "Usage",
    "checkpoint",
    "connect",
    "get",
    "job",
    "scan",
    "stage",
    "stream",
    "transaction",
]
