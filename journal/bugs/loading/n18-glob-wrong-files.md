# N18: globs loaded `_temporary`, or skipped folders in silence

**Found by.** An independent model-run test of the command line.

**How it showed.** `out/*` from a shell stored a leftover attempt's rows twice. A quoted glob that matched a file and
two folders stored only the file.

**Cause.** Hidden names were looked for only below an argument, and a walk kept only the regular files that matched.

**Fix.** A folder that a glob matches gives its files. `_temporary` is left out, with a note, also where a shell has
named it. Any other name that starts with `_`, beside arguments that the same wildcard could have given, is refused.
Skipping those with a note was rejected: `append T _a.csv b.csv` looks the same, and would exit 0 without rows that were
asked for.

**Test.** The first three tests of `proof/acceptance/test_load_choices.py`. They fail on the released build. The script
that showed it now finds nothing wrong.

**Cost and limits.** `append T _a.csv b.csv` is now two commands. A load that began with the wrong list of files is
refused when resumed, as any changed list is.
