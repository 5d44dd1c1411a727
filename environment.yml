# What scripts/test installs into .tools/env: stock readers, Python's checkers, a real S3 server and a load balancer.
channels:
  - conda-forge
dependencies:
  - python=3.13
  - pyiceberg
  - s3fs
  - adlfs
  - pyarrow
  - aiohttp
  - hatchling
  - pip
  - polars
  - pandas
  - python-duckdb
  - pyspark=4.1
  - openjdk=17
  - pytest
  - trustme
  - strictyaml
  - ruff
  - mypy
  - minio-server
  - nginx
