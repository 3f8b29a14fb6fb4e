# second_drain_never_ends

**Found by** two models, one checking histories and one testing backup and upgrade. Also `rolling_drain_never_ends`.

**How it showed.** Five nodes held a step in stripes of 3+1. The drain that would leave three was accepted and never ended, and
nothing said why.

**Cause.** The drain's guard counted only the domains that new stripes need. Repair moves fragments, but never narrows a stripe.

**Fix.** `Drain` is refused, naming a step, if a stripe with a fragment on the node is wider than the domains that would stay.
Dead nodes count as staying, since they may return. It is also refused if those nodes lack the flash for what must move.
Restriping would lift the limit, and was not tried.

**Tests.** `FlashMovesTest.ADrainThatWouldLeaveTooFewDomainsForAStripeIsRefused`.

**Cost.** One walk over the live puts for each `Drain`. A drain that would have ended once the steps were released must now be
asked for after that.
