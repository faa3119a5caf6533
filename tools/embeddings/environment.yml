# The environment of build_embeddings.py.
channels: [conda-forge]
dependencies:
  - python=3.12
  - numpy
  - pillow
  - pytorch-cpu
  - transformers
