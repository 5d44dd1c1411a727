# One argument that JSON could not spell hung a Python client for good

**Found by** an independent model-run test of the clients.

**How it showed.** `stream(..., epoch=numpy.int64(3))` never returned if there was no connection to the owner yet, and nor did any other call to that node. With a connection it raised `TypeError`, and sound streams hung at a later change of owner.

**Cause.** A call was encoded only after the router had entered it. The error then passed for a fault of the connection, which is tried again, or came back whenever the router placed its calls.

**Fix.** A call is encoded once before it is entered, so the error reaches only its caller. Integers of any class are taken, also as a scan's `limit`.

**Test.** Four cases of `test_arguments.py` failed before the fix.

**Cost.** Calls other than appends are encoded twice.
