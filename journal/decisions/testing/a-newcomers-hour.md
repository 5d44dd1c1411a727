# A newcomer's hour

*Can somebody who knows only the README and the manual install 0.5 and use it?*

An independent model-run test followed both from a fresh clone, on four cores of a very crowded machine. It lost and doubled no row. One step failed: the README's job.

## What was run

| step | result |
| --- | --- |
| `demo`, `dev` and the README's three commands | worked. The first build and the demo took 3 min 19 s together, so the README no longer promises "a minute or two" |
| the tutorial, from the tarball, with the client from a wheel, and with it from a `git+file://` URL | each printed what the page shows. There was no package index, so pip found the dependencies in an existing environment. The last two runs left out the step that installs `./python` |
| the README's job | **failed** with `no_such_table`. It named four tables and two functions that a newcomer does not have |
| every example of the page on keys; `backup`, `--follow`, `--list-runs`, a restore of a dropped keyed table and of the cluster; `usage` | worked. No node was started on the restored cluster |
| 17 small files through `table create --like` and `append` | none loaded a wrong value |

The files had semicolons, tabs and bars, `sep=`, byte-order marks, UTF-16, Windows-1252, old Mac line ends, three kinds of title, empty rows and columns, a row of totals, pandas' index and a dozen spellings of dates.
Eleven loaded at once. Five were refused with the name of the flag that then loaded them, and a zip archive was refused as one.
A date that can be read in two ways stays text, with a note, even if a later row such as `2/13/2024` would settle the order.

## What changed

- **The README's job** now reads the table that the README has just made, and `test_examples.py` runs it twice. Saying "`transform` is your own" would have been shorter, but the first program that a reader pastes should run. It shows one output, and the page on jobs keeps the example with two.
- **`tidewater status` gives the cluster's level.** An upgrade waits for that level, and only the nodes' logs told of it. It is the level that the answering node knows, and a node of 0.4 gives none.
- **Figures that 0.4's manual already had** were measured again or removed. The Python client's three runs gave 1.02, 1.13 and 1.24 million rows a second from Polars, and 264,000, 277,000 and 329,000 from dicts. One run each gave 633,000 from Arrow and 546,000 from pandas, at a load average of 180.
  Removed, and kept only here: a rewrite takes an hour for 100 GB; widening holds checkpoints for a second for each 20 MB of manifests; a commit holds them for a second or two for each 10 GB of staged rows;
  a sorted table takes twice as long to read whole; a burst at 1 Gbit/s delays appends by 2.5 s; a snapshot adds 470 bytes to a load.

## What is left

- `backup` and `restore` count a keyed table's stored rows, and not those that stand. A table with four rows and one deleted key was "restored with 5 rows". A true count would have to resolve the unmerged rows' keys, so the page on keys now says what is counted.
- The error for a wrong encoding says "the text here, or soon after", and names no line if the fault is near the file's start.
