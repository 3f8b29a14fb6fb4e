# any_of_thousands_never_finds_step

**Found by** a model, testing groups of readers.

**How it showed.** `any_of` over 3,000 streams got `backpressure` for ever from an idle cluster.

**Cause.** The gateway's first refusal ended the whole round, and the next round asked in the same order.

**Fix.** Only a peek that was refused or answered is repeated, and the others go on waiting.

**Cost.** Streams that the gateway cannot keep waiting are polled, every 0.7 s among 3,000.

**Tests.** `test_any_of_thousands_never_finds_step`.
