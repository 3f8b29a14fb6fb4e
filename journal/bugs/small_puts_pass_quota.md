# small_puts_pass_quota

**Found by** a model, reviewing the windows.

**How it showed.** A step of 19 MiB in puts of 32 KiB took 38 MiB under a cap of 30.

**Cause.** The step was priced for large puts, and a step that had room was finished whatever its quota.

**Fix.** Under a cap, small puts that outrun their reservation are striped at full width. A put that would still take its step past the cap gets `too_large`, which names the quota. See [the design](../needed-steps.md).

**Test.** `test_small_puts_pass_quota` in tests/bugs/room.

**Cost.** A step of puts under 8 KiB that used to pass its cap now needs a higher one. Several such steps together can still pass it, since each is judged alone.
