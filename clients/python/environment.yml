# The environment of `make test-python` and `make generate-python`.
channels: [conda-forge]
dependencies:
  - python=3.11
  - google-crc32c
  - googleapis-common-protos
  - grpcio
  # The generator's version sets the oldest protobuf runtime that the package supports.
  - grpcio-tools=1.71
  - hatchling
  - ml_dtypes
  - mypy=2.3
  - numpy
  - pandas
  - pip
  - polars
  - protobuf
  - pyarrow
  - pytest
  - python-build
  - ruff=0.16
  - types-protobuf
