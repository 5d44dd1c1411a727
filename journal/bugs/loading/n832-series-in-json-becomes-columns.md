# N832, N894: A pandas Series in JSON was stored as one row, with a column for each label

A lead from an independent model-run test of the clients.

**How it showed.** After `Series.to_json()`, a table gained the columns `0` and `1`. With `orient="split"` it gained `name`, `index` and `data`.

**Cause.** Only objects of objects or arrays were looked at as pandas' own.

**Fix.** A file that is one such object, with no line break after it, brings no column and makes no table. The message advises `to_frame()`.
Only files are judged so. A posted row or a Kafka record often has no line break, and may well have numbers for keys.

**Test.** `test_a_series_in_json_is_not_taken_for_one_row` in `test_load_choices.py`, which failed first.

**Limit.** A Series with words for labels is byte for byte a row.

**More labels (N894).** A model-run test of the fix found that labels which are ISO dates, fractions or pairs still became columns. They are now refused too, and `test_nor_is_one_whose_labels_are_dates_fractions_or_pairs` failed first.
`orient="split", index=False` gives only `name` and `data`, which is an ordinary row, and stays one.
