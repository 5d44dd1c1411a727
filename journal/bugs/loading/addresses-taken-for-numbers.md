# `--like --decimal-mark comma` made a long of a column of addresses

**Found by** an independent model-run test of the clients, as a lead.

**How it showed.** `192.168.100.200` was inferred as a long, and stored as 192168100200.

**Cause.** With a decimal comma, points group thousands, and an address whose last three parts have three digits spells such a number.

**Fix.** `CsvColumnGuess` keeps a column as text if every value is an IPv4 address. Judging each value alone would let one
`1.100.200.100` turn a column of amounts into text.

**Test.** `CsvTest.addressesAreNotTakenForGroupedThousands`.

**Cost.** A column of amounts that all look like addresses needs its type declared.
