# N501: A converter setting that Connect ignores turned nulls into defaults

**Found by** an independent model-run test of the connectors' fixes.

The worker names the JSON converter, and the connector sets only `value.converter.replace.null.with.default=false`, as the sink's own error advised. A null is stored as its field's default.

**Cause.** Connect ignores a connector's settings for a converter that it does not name. The sink trusted the line, and stopped restoring nulls.

**Fix.** The sink trusts `false` only beside `value.converter`, and the error names both.

**Test.** `SinkTest.aNullStaysThoughConnectIgnoresTheConnectorsConverterSetting` failed before.
