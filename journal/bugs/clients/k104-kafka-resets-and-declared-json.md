# K104, X38, X49: A Kafka reset stored no refused record, and JSON with a schema changed values

They were known from reading, and the manual stated them as limits.

**The reset.** One offset cannot say which earlier records a table lacks. A cursor now carries its [gaps](../../decisions/clients/kafka-cursors-keep-gaps.md), and a reset fills them.

**The values.** Kafka's converter wraps an integer to its declared type, reads `"12"` as 0, and replaces a null by its field's default. `DeclaredJson` checks the record's own bytes against their schema, and refuses a misfit.
It puts nulls back by their path. If a transform has moved a field that holds its default, in a record that had such a null, it refuses the record and names the converter's setting.

**Tests.** In `SinkTest`, these failed before: `aResetStoresADeadLetterThatNowFits`, `aResetStoresOnceWhateverWasRefusedOrSkipped`, `aValueThatMisfitsItsRecordsOwnSchemaIsRefused` and `aNullDoesNotBecomeItsFieldsDefault`.

**Cost.** Such records are parsed twice. A misfit is refused even if a transform would have dropped its field.

**Left.** A cursor keeps 200 gaps, so `aResetStoresDeadLettersFromAnyNumberOfPlaces` is expected to fail. Records that a converter or a transform drops never reach the sink, and leave no gap. Nor did 0.3 note any.
