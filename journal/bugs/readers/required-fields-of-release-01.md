# Two fixes overlooked that release 0.1 listed required fields in optional structs

Found by an independent model-run test of the fixes to tables, which upgraded random nested tables. No release had either fault.
Later releases list such fields as optional, but a table keeps the Iceberg schemas that it already has.

**PyIceberg could no longer read the table.** Maintenance gave older files an added struct, and left out its lists and maps, even required ones.
A required field is now stored whole. Test: `anAddedStructIsStoredWithAllItsRequiredFields`.

**The receipt of such a table was "no such version" while it had no rows.** The check that an old version is the table's own compared its schemas
with those that would be listed now. Both sides are now compared as readers should see them. Test: `opensAnEmptyTableWhoseOptionalStructWasListedWithARequiredField`.

Both tests failed before the fixes, and the script that showed the faults on a real upgrade passes. Neither fix has a cost.
