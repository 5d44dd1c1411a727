# N751, N754, N755: Three kinds of Kafka JSON passed the sink's checks, and were stored changed

**Found by** an independent model-run test of the connectors, on real workers. 0.3.0 does the same.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| N751 | With the converter's `schema.content`, 3000000000 was stored as -1294967296, and a null as its default | The sink checked only records in envelopes | It reads that schema from the converter, and treats each record as if it came with it |
| N754 | A member that the envelope does not declare was dropped, as was the first of two keys that are equal as floats | The check walked only the declared fields | Both are refused |
| N755 | One number such as `01067` lost its zero, and let the record's other numbers be wrapped and rounded | The converter takes leading zeros. The sink's parser did not, and took the record for another format | The parser takes them, and the number keeps them in a string column |

**Tests.** `SinkTest.aNumberWithLeadingZerosKeepsItsDigitsAndItsRecordIsChecked`, three cases of `aValueThatMisfitsItsRecordsOwnSchemaIsRefused`, and `test_kafka.py::test_the_sink_sees_what_the_workers_converter_and_transforms_do` for `schema.content`.
An independent review took the fixes out afterwards. The four Java cases then refused nothing, and the real worker stored 7 for a null, and both bad records.

**Cost.** A producer whose payload has more than its own schema now stops the task, or fills the dead-letter topic. `schema.content` is the operator's choice, so it may leave members out, unless only their letter case differs.
A declared `float` is still rounded to one, and a `Decimal` sent as text is Base64, as those types say.
