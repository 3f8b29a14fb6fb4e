# any_of_blames_last_reader

**Found by** a model, reading the Python package.

**How it showed.** One reader of an `any_of` was closed, or failed to repeat a release. `AnyOf.reader` then named the reader of the last step.

**Cause.** Those errors come before the call that chooses a reader.

**Fix.** It names each reader while that one is being prepared.

**Cost.** None.

**Test.** `test_any_of_blames_last_reader`.
