# N24: With `on_rejected`, a Polars frame with an unknown column was set aside whole

Found by an independent model-run test of the Python client. No row was stored, and the cursor moved past them all.

**Cause.** A frame with a type that Arrow lacks was turned into dicts with no check of its columns. The two other ways that go row
by row checked some columns only by name.

**Fix.** All three first send a node one value of each column's kind. A column of objects has a kind if they are all of one plain
class: booleans, integers, floats, decimals, bytes or dates. Any other is still judged row by row.

**Test.** All five cases of `test_a_wrong_column_refuses_the_frame_though_rows_may_be_set_aside` failed before the fix. The script
that showed the bug passes.

**Cost.** One more round trip for such a Polars frame.
