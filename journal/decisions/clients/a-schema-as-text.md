# The node parses a schema that Python is given as text

## The problem

The command line, Java and HTTP took `id long, url string`. Python alone refused it, which an independent model-run test met in its first job.

## Options

| option | result |
| --- | --- |
| A parser in Python | A second copy of the quoting, the type names, the limits and their messages |
| A call that parses text | A round trip, and one more call to authorise and describe |
| `POST /v1/tables`, which has `columns` | The node draws the table's id there, so a retry after a lost answer would get `table_exists` |
| A string wherever the wire has a schema | Chosen. It is one line in `Schema.fromJson`, and `create_table` stays safe to retry |

Nodes always write a schema as Iceberg's JSON, so nothing stored changes. A node of 0.4 does not take the string.

`add_column` still wants a nested type as an Arrow type, because Python numbers the new fields itself.
