# K155: a node took an expired certificate, and half a tokens file

**Found by** reasoning in earlier reviews. Both then showed on a real node.

**The certificate.** Its name and key were checked, but not its date. A node started with it, or replaced a good one by it, and no client could connect.
Now the start fails and the reload is refused, with the date. One that is not yet valid is still taken, since a clock that is a few seconds behind would refuse every new one.

**The tokens.** A file counted once it had stood still for a second. Cut after 16 characters of a token it was valid: that token lost its connections, and its first characters were let in.
Now a reload is refused if the text ends, with no line break, in the beginning of a token that is in use.

**Still open.** A file that stops after a whole line, or within a new token, is taken. The first is exactly how a file looks whose last token was revoked.

| considered | why not |
| --- | --- |
| Wait longer when tokens disappear | It delays every revocation, and a longer stall does the same |
| Require a last line that marks the end, or a line break | Files that work today would be refused |

**Tests.** Two cases of `test_reloading.py` failed before. A third, for the whole line, is expected to fail.

**Cost.** A node whose clock is past its certificate's end does not start. To replace the last token by its own beginning, end the line.
