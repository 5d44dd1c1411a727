# Python mishandled three rarer layouts of Arrow

**Found by** trying the leads of two independent model-run tests of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| A run-end-encoded or union column of nanosecond times raised pyarrow's own error | The check for nanoseconds took any nested type for a list | It passes over them, and a node refuses the column by name, as the manual says |
| Nanoseconds inside an extension type were dropped without a word | The check did not look inside, and a node does | Such a column travels as its storage |
| A dictionary that decodes to over 2 GiB of text gave a corrupt array | Arrow lets the offsets overflow, and says nothing | It is decoded into large strings |

**Tests.** All five cases of `test_arrow_layouts.py` failed before the fix.

**Cost.** A decoded dictionary's offsets take twice the memory until its rows are cut into batches.
