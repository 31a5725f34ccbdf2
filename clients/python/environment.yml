# The tools that ./test needs.
channels:
  - conda-forge
dependencies:
  - python=3.12
  - hatchling
  - cryptography
  - httpx
  - mlxtend
  - mypy=1.20
  - pandas
  - pandas-stubs
  - pip
  - polars
  - pyarrow
  - pytest
  - python-build
  - python-duckdb
  - ruff=0.16
  - scipy
