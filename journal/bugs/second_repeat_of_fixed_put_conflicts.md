# second_repeat_of_fixed_put_conflicts

**Found by** a model, testing 0.6.0.

**How it showed.** The second repeat got `conflict`.

**Cause.** The earlier writer's cut was tried only for pieces that this writer had not saved.

**Fix.** The ledger's list decides the cut. [Fixed parts](../fixed-parts.md).

**Test.** `test_second_repeat_of_fixed_put_conflicts`.

**Cost.** A round trip for a step that the writer has sealed before.
