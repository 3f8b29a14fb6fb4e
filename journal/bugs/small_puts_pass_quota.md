# small_puts_pass_quota

**Found by** a model, reviewing the windows.

**How it showed.** A step of 19 MiB in puts of 32 KiB took 38 MiB under a cap of 30.

**Cause.** The step was priced for large puts, and a step that had room was finished whatever its quota.

**Fix.** Under a cap, small puts that outrun their reservation are striped at full width. I also refused puts that would still pass the cap, and [took that back](quota_ends_admitted_step.md). See [the design](../needed-steps.md).

**Test.** `test_small_puts_pass_quota` in tests/bugs/room.

**Cost.** More fragments for such puts. Undeclared puts of a few KiB, and the small puts of a program linked with 0.4.0, can still pass the cap.
