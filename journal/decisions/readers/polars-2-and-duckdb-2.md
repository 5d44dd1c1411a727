# Polars 2 and DuckDB 2 are untested

An independent model-run test read that `pip install polars` now gives version 2, and that it mends the reading of negative and absent decimal bounds.
The newest builds that conda-forge served here were Polars 1.44.2 and DuckDB 1.5.1, and PyPI was not available. So neither version 2 was run, and the page about readers says so.

The listed decimal bounds stay as they are, since Polars 1 still needs that.
