# Renaming and dropping columns, through one way to change a definition

## The problem

A mistake in a column's name could be cured only by copying the table. [An unreleased change](schema-drift.md) had renames and drops, each with
a call of its own, and a third call and record for its one setting. Retention, replacing, gained columns, partitioning and sorting were now
all to change a definition too. Its choices about writers still hold, and are not repeated here.

## One call

`change_table` carries a `DefinitionChange`, which is a pure function from a definition to the next. The home applies it and publishes the
result until applying it changes nothing. That one loop serves a repeat, a lost answer and a change that another has overtaken.

| question | chosen | rejected, and why |
| --- | --- | --- |
| A rename or a drop that meets a later schema | It names its column by the schema that the caller read, and goes ahead if that column still has its path | Refusing, and letting the client try again on the new schema: a retried drop could then take another column that has gained the name |
| A late copy of a change of rules | Rules have a revision, and a change that would alter a later one is refused | The schema's id as the only counter: every switch would store a whole schema, and go to every tablet |
| Its record | `published`, in the table's turn, though a switch needs no new metadata | A record of its own: a drop and a rule that names the column would then be checked against different states |

## What assumed that columns only grow

Each was found by reading every use of a schema's id, before any test.

- Partition terms were text in the first schema's names. They are now held by field id once a name changes. The partition *field* keeps its
  first name, as in Iceberg's own tables, so that name cannot be given to another column.
- The search for a widened float, and for files that readers mishandle, compared schemas by position.
- Once a float is widened, the node stores an older writer's rows in the newest schema, and read them by that schema's names. After a swap of
  two names that would have crossed the values. It now reads them by the writer's names, and moves them by id.
- Such rows lose a dropped column, so a repeat had another digest than the stored batch, and would have been refused as other rows. Digests are
  no longer compared across a drop.
- A scan that starts afresh after a break matched columns by position. It now fails if one was renamed or dropped.
- Only its fields say where a struct is null. With all of a file's fields of a struct dropped, a rewrite would have made `{y: null}` into `null`.
  One newer field now stands in.

## What stock readers do with a rename

With no file written again, Spark, Polars and PyIceberg all followed a swap of two names at the top, in a struct, in a list and in a map.
In a list of lists PyIceberg 0.11 crossed the values, with no error. So a rename anywhere inside a list or map makes files outdated. That is more
than is known to be needed, but which nestings it takes by name is an accident of its casts.

## A drop rewrites the table

The unreleased change left dropped values in their files. Clients now fetch files by signed URL, and a file with a dropped column is never
signed, so such a table would have been decoded by its nodes for ever. And a user who drops a column of secrets expects them to go. So a drop
makes files outdated, as adding a column does, and shares that rewrite's timing. Merges leave out what older writers still send.
