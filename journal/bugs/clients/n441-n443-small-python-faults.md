# Three small faults of the Python client (N441 to N443)

Independent model-run tests left these as leads. Each test failed first.

| id | what happened | fix | test |
| --- | --- | --- | --- |
| N441 | A signal handler's `TimeoutError` was taken for a damaged file, and the scan carried on | Only a plain `OSError` is Arrow's | `test_files.py` |
| N442 | A pickled receipt or client forgot `files`, and went to the store | The pickle keeps it | `test_files.py` |
| N443 | `apply_default_retention` skipped a table that changed meanwhile, and only its absence from the result showed it | It warns by name, as the command does. Skipping is right, since the owner's rule is newer | `test_default_retention.py` |
