# The Kafka sink reads Debezium's types by the column that they go to

**The problem.** Debezium marks a count as a date or a time only by its schema's name. The sink knew only Connect's four names, so it created an `int` column holding 20516, and a `date` column refused the record.

**Chosen.** A value is read by its meaning if its column is new or has such a type, and stays plain otherwise. So a table that 0.4 made of the counts goes on taking them.

| the other way | why not |
| --- | --- |
| Convert every such value when the record arrives | The `long` columns of running connectors would refuse every record |
| Carry both forms in a wrapper until the column is known | A struct that goes into a string column as JSON never unwraps its members |

`Timestamp` and its finer kinds become `timestamp`, since Debezium uses them for times without a zone. A decimal of variable scale becomes text, since the first record cannot show which scale later ones need.

**Promoted fields.** New columns are `long` and `double` from the start. A `float` that 0.4 created refuses a double that it would round, and the error names `widen-column`.
The sink does not widen it itself, since that rewrites the table and needs the `admin` role.

The records in the tests were written from Debezium's documented names. Debezium itself was run only [later](copying-a-database.md).
