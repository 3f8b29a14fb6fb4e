# python_steps_compare_by_values

**Found by** a model, following up leads.

**How it showed.** `kept.remove(step)` removed another step with equal values.

**Cause.** `Step` inherited `==` from `Mapping`.

**Fix.** Steps compare and hash by identity, and are always true.

**Test.** `test_python_steps_compare_by_values`.

**Cost.** None.
