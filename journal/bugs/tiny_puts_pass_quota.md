# tiny_puts_pass_quota

**Found by** a model, reviewing quotas.

**How it showed.** A step of 3.5 MiB in undeclared puts of 4 KiB took more than its cap of 6 MiB.

**Cause.** A put of one block cannot be striped, so it is mirrored. The step was admitted at the price of large puts.

**Fix.** **Still open.** Such a step cannot fit its cap, so its puts must pass the cap, wait for good or be refused.
Refusing [was tried](quota_ends_admitted_step.md), and ended models that 0.4.0 finishes. Pricing every step for such
puts would refuse those that are put whole. Declaring `puts_per_rank` gives the true price, and so only a refusal.
A cap that holds one such step [can be passed too](steps_declared_ahead_pass_quota.md).
The same puts in a draft [share their stripes](../batches-in-the-ledger.md), and keep to the cap.

**Test.** `test_tiny_puts_pass_quota`.

**Cost.** None so far.

**Review.** Another model sees a fix left to try. The argument takes mirroring as final. Stored small puts could be striped together as the step nears its cap.
That was not built: it needs a new kind of placement, with stripes across puts, for repair and reads too.
Batches have since brought that placement, but a step's placements are only ever appended, and stores free whole steps. Taking a put's fragments back would change both, and repair with them.
Fragments of under a block would fit this test, at 1.5 times its bytes. But they gain nothing below about 1 KiB, where each fragment's 256 bytes are the cost.
