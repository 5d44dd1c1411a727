# A node started under a port that cannot exist

**Found by** a model-run reading of the code, as a lead.

**How it showed.** A lone node with `--advertise 127.0.0.1:99999` started and passed `/readyz`, though nobody could connect to that address.

**Cause.** The check of the address took any five digits for a port.

**Fix.** A port over 65535 stops the start. Port 0 is still taken, since the writers of stored samples use it for a node that nobody is to find.

**Test.** A case in `SafeDefaultsTest`, which failed before.

**Cost.** None.
