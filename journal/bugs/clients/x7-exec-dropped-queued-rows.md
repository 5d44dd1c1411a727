# X7: a Python job that called `exec` lost its queued rows

**Found by** a model-run reading of the manual, which listed `exec` as an exception to "stored, or the process says so and fails".

**How it showed.** A job appended 100 batches and called `os.execlp("true", "true")`. The table had 92 rows, and the exit status was 0.

**Cause.** An exec runs no exit handler.

**Fix.** Importing `tidewater` wraps `os.execv` and `os.execve`, which the rest of the family call, as it does `os._exit`. They wait for open streams, or end the process with status 1.
An audit hook would also see a function that was bound before the import. It was rejected, since it would run Python code at every audited event of the whole job.

**Tests.** The two `exec` cases of `test_exits.py` failed before the fix.

**Cost.** An exec waits, for up to `connect_timeout` if the cluster is down. One that was bound before the import is like [K6](k6-writers-left-open.md)'s `_exit`.

**Found afterwards,** by an independent model-run test. Only `os` had the wrappers. So `posix.execv` still lost rows with exit 0, `pickle` refused `os.execv` for not being
that function, and `os.execve` was no longer in `os.supports_fd`. The platform's module now gets the same wrappers. Two cases of `test_unheard_exits.py` failed first.
