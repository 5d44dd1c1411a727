# Half a line from a producer that died was stored as a row

**Found by** an independent model-run test: `printf 'amount\n1000\n20'` and a kill stored 20, with exit 0.

**Cause.** CSV needs no last line break, so the load took the pipe's end for the row's. It waited 2 s for a signal, which
covered Ctrl-C and nothing else.

**Fix.** A pipe's last line must have its break, unless `--allow-unended-line` is given. The rows before it are stored, and the
failure prints a command that sends only that row. The wait is gone. The check is on the decoded text, since `gzip` in the
middle of a pipeline ends its output properly when its own input dies. A file on standard input has no producer, and is exempt.

With `--stream` nothing is stored. The cursor would hold the digest of the cut bytes, and the whole input could then not resume.

**Limit.** A producer that dies between two lines still looks like the end.

**Tests.** The last four of `test_ordinary_input.py`, and `CsvTest.aLastLineWithoutItsBreakIsHandedBack`.
