# python_metadata_altered

**Found by** a model, testing the Python package.

**How it showed.** A `(str, Enum)` attribute arrived as `Calendar.NO_LEAP`, `[np.uint64(2**60 + 1), 3]` as rounded floats, and the fill `np.uint64(2**63)` of an `int64` array as its most negative value.

**Cause.** `str(value)` asks a subclass how it prints. The check that a list keeps its integers looked only at Python's own. NumPy compares a `uint64` with a signed limit as two doubles.

**Fix.** A text is the `str` that it equals. Every integer of a list or a fill is compared as a Python `int`, and refused if it would change.

**Test.** The three tests of `test_altered_metadata.py`.

**Cost.** Such a list or fill now raises `InvalidArgumentError`.
