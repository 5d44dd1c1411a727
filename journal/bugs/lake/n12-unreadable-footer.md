# N12: after many added columns, maintenance replaced good files with one that could not be read

**Found by** two independent model-run tests, of limits and of tables.

**How it showed.** A table of one column and 400,000 rows gained 5,000 columns. The next round wrote a file of 437 MiB, and every
scan failed with `its footer claims to be 357703018 bytes long`. On a small heap the round ended the node, at every start.

**Cause.** Compaction wrote old rows in the current schema. Nulls count towards a row group's size, so the column chunks grew
as rows times columns squared, and each repeats its path in the footer. Nothing bounded the footer, which the writer held as
objects, and the reader refused one of over 256 MiB.

**Fix.**

- A round writes the narrowest schema that covers its inputs. That alone is not enough, since one new wide row joins the old
  ones. So `Widths` also keeps files apart when joining them would more than double their width, beyond a small allowance.
- Merges and rounds end a file when its footer has 16 MiB. The writer holds finished row groups as bytes.
- A round opens each file that it has made, and leaves alone a group whose output would take it past 256 MiB.
- The reader has no limit on the footers of our own files. It checks a long one through a window of 4 MiB, and parses one
  row group at a time, both within the scan's memory. So a table that was hit is readable again, with no step.

**Tests.** `WideTablesTest`: the cases of maintenance, of a merge's footer and of a stored footer of over 256 MiB each failed
without the fix.
Both scripts that showed it now end right.

**Left.** A file that was already written is not rewritten. Tidewater reads it; an engine with its own limit on footers may not.
That was not tried.

**Cost.** A footer of over 64 KiB is read when the scan reaches it and not ahead, and one of over 4 MiB is read twice. Scans of
packs now encode and parse a footer. A table that has gained many columns keeps a few more small files. None was measured.
