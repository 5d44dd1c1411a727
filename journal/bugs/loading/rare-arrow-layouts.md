# Python mishandled three rarer layouts of Arrow

**Found by** trying the leads of two independent model-run tests of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| A run-end-encoded or union column of nanosecond times raised pyarrow's own error | The check for nanoseconds took any nested type for a list | It passes over them, and a node refuses the column by name, as the manual says |
| Nanoseconds inside an extension type were dropped without a word | The check did not look inside, and a node does | Such a column travels as its storage |
| A dictionary that decodes to over 2 GiB of text gave a corrupt array | Arrow lets the offsets overflow, and says nothing | It is decoded into large strings |

**Tests.** All five cases of `test_arrow_layouts.py` failed before the fix.

**Cost.** A decoded dictionary's offsets take twice the memory until its rows are cut into batches.

**Two more,** from a later model-run test. An extension type over a dictionary still hid nanoseconds, and inside a list it made Arrow abort the process, so it too travels as its storage.
A Polars Series that was one value of a row lost its nanoseconds when it was iterated, and is now read as a Polars frame is. Each has a case in the same file.

**And a third.** An extension type over a list of another extension type hid them as well, because the search for nanoseconds stopped at the inner one. It now looks into every
extension's storage. An independent model-run test of these fixes found it, and `test_nor_does_one_inside_another` failed before.
