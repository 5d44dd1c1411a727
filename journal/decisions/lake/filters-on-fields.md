# Filters on the fields of structs

*How is a user erased by `user.id`?*

## The problem

A table that gains columns turns a JSON object into a struct, but filters took only top-level columns. So a user whose id was in such a struct could not be erased.

## What was chosen

A test names a `FieldPath`. Everything that asked a filter for its columns now asks one of two questions:

- **What must be read?** `fields()` gives the columns with each struct cut down to the tested fields. The readers already find fields by id, so a cut struct reads like one from an older schema.
- **What does the filter mean?** `paths()` gives the tested fields. A running delete, and a replacement, compare only those with the table's present schema.

Reading whole structs would have been fewer lines. But a gained struct can have hundreds of fields, and comparing whole columns would let each newly gained field stop an erasure.

## Three traps

1. Statistics may drop a whole file only if no row in it is null at the *leaf*. Testing the struct for null would delete rows whose struct is there and whose field is not.
   `NestedFiltersTest` holds every test of every type's edge values, two structs deep, against the same values in a plain column.
2. A filter that is kept as text, as a replacement's is, must follow a rename of any step. Each step is noted apart, so the old code for columns does that.
3. Iceberg names a field by joining its path with dots, so `"a.b"` and `a.b` would be one name there. Schemas that have both were already refused.

Lists and maps stay out, since a test inside one needs "any" or "all". So do partitions and retention by nested fields.
