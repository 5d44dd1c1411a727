# A stream that was open while its float became a double kept rounding

Found by an independent model-run test: after the widening, 52.52000812 was stored as 52.52000809, with no error.

**Cause.** A writer fits rows to the schema that it opened with. For every other change that can only refuse a value: an `int` or a
decimal that is too large, or a column that was added. Only a `float` takes any number and rounds. Both clients and the command line
did that before sending, and a node did it to Arrow and JSON Lines that named an old schema.

| option | why not |
| --- | --- |
| The node refuses an old schema once a float is widened | Released clients, and writers of true floats, were promised that they carry on |
| The client asks for the schema before each batch that rounds | Nearly every double rounds, and an answer about the present waits for a log write. It would double the latency |
| The client keeps both encodings, and sends the other when refused | A new refusal and a new retry rule in two clients, and twice the buffer |
| **Clients do not round. The owner does** | chosen |

**Fix.** A Java builder remembers the double behind each float that it rounded, so maps, a `RowBatch` and files are all covered. Such a
batch goes as `native_doubles`. `convert_rows` gives Python the same with `unrounded`. The owner reads anything but `native` in the
current schema if a float of the writer's has been widened. A widening returns only once every tablet has it, so every later append meets it.
Rows that were checked off the loop against remembered schemas are checked again.

**Rounding twice.** Text to a double to a float is not always the nearest float: `7.038531e-26` misses it. That happens only when the
double lies exactly between two floats. Then the neighbouring double on the number's side is sent. So a float is as it was before, and a
widened column gets one of the two doubles round the number, in about one case in 500 million not the nearer.

**Wrong guess.** I let `RowBatch.project` give the remembered digits back. A scan that resumes across a widening uses that method to
notice rounding, and `BrokenScansTest` failed. Only `unrounded()` gives them back.

**Cost.** Floats that were given with more digits take 8 bytes on the wire, also towards the 32 MiB of a batch, and the owner decodes and
encodes such a native batch once. True floats cost what they did. Released clients still round.

**Tests.** `WideningTest`, and `test_widening.py` for Python, HTTP and the command line.
