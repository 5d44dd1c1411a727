# N19: links in a folder lost rows, or their `dt=` values

**Found by.** An independent model-run test of the command line.

**How it showed.** `current -> dt=2026-09-02` gave that day a null `dt`. Of two days that linked to one blob, the second
was missing. So was a day whose link led nowhere. All exited 0.

**Cause.** Files were listed once for each real path, under the first name met, and anything whose attributes could not
be read was filtered out.

**Fix.** `Links` follows a path one link at a time, and every folder on the way gives its value. Two names are one file
only if their values agree. Two links with the same values to a file outside the load may be an alias or equal contents,
so they are refused. So are a link that leads nowhere or in a circle, and a device or pipe inside a folder, wherever the
argument could have reached rows through them.

**Test.** The three tests on links in `proof/acceptance/test_load_choices.py`. They fail on the released build. The
script that showed it now finds nothing wrong.

**Cost and limits.** A few more system calls for each file. A file that is reached through a link now gets the values of
the folders that it really lies in.
