# N37: a cursor in unescaped UTF-8 was saved as other text

**Found by** an independent model-run test of the wire protocol. `données` came back as `donnÃ©es`, and the stream names
`%FF` and `%FE` opened one stream.

**Cause.** The request line arrives with a character for each byte, and only escapes were read as UTF-8, leniently.

**Fix.** `Parameters` undoes escapes into bytes and decodes each value as strict UTF-8, in paths and queries. Anything
else is `bad_request`.

**Test.** `SentAsIsTest.unescapedLettersAreKeptAndOtherBytesAreRefused`. It fails on the released build. The script that
showed the bug no longer does.

**Cost.** Stored text is not changed. A stream that was named with unescaped letters keeps its garbled name, and the
same URL now names a new stream.
