# K104, X38, X49: A Kafka reset stored no refused record, and JSON with a schema changed values

They were known from reading, and the manual stated them as limits.

**The reset.** One offset cannot say which earlier records a table lacks. A cursor now carries its [gaps](../../decisions/clients/kafka-cursors-keep-gaps.md), and a reset fills them.

**The values.** Kafka's converter wraps an integer to its declared type, reads `"12"` as 0, and replaces a null by its field's default. `DeclaredJson` checks the record's own bytes against their schema, and refuses a misfit.
It puts nulls back by their path. If a transform has moved a field that holds its default, in a record that had such a null, it refuses the record and names the converter's setting.

**Tests.** In `SinkTest`, these failed before: `aResetStoresADeadLetterThatNowFits`, `aResetStoresOnceWhateverWasRefusedOrSkipped`, `aValueThatMisfitsItsRecordsOwnSchemaIsRefused` and `aNullDoesNotBecomeItsFieldsDefault`.

**Cost.** Such records are parsed twice. A misfit is refused even if a transform would have dropped its field.

**Left.** A cursor keeps 200 gaps, so `aResetStoresDeadLettersFromAnyNumberOfPlaces` is expected to fail. Release 0.3 noted none.
Any subset of n records may have been refused, so the note needs n bits, and it must change in one step with the rows. A cursor is the only thing that does, and it is bounded. These ways round that were weighed:

| way | why not |
| --- | --- |
| Go on in a new stream when a cursor is full | A hundred dead letters a second would use up the tablet's 100,000 streams in under three days, for all its writers |
| Judge each record again by the schema of its day | A changed transform makes stored records look refused, and they are stored twice |
| Read the dead-letter topic | It is optional, and also holds records that were stored later |
| Fail the reset | It brings no row back, and keeps the other tables from being refilled |
| Join the nearest gaps when a cursor is full | A reset would store the records between them twice |
| Stop the task at the 201st gap | It would stop every connector that tolerates errors, sooner or later |
