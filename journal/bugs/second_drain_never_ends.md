# second_drain_never_ends

**Found by** two models, one checking histories and one testing backup and upgrade. Also `rolling_drain_never_ends`.

**How it showed.** Five nodes held a step in stripes of 3+1. The drain that would leave three was accepted and never ended, and
nothing said why.

**Cause.** The drain's guard counted only the domains that new stripes need. Repair moves fragments, but never narrows a stripe.

**Fix.** A drain does not begin while a stripe with a fragment on the node is wider than the domains that would stay, or while
those lack the flash for what must move. Dead nodes count as staying, since they may return. My first version refused at once, and
failed the history check: on a busy cluster such steps are soon released, and the drain used to wait for that. So the ledger's
refusal is retryable, and `drain` exits with 1, naming a step, only when its `--wait` is over. Restriping would lift the limit,
and was not tried.

**Tests.** `FlashMovesTest.ADrainThatWouldLeaveTooFewDomainsForAStripeIsRefused` and `ADrainThatWouldTakeStepsOffFlashIsRefused`.

**Cost.** One walk over the live puts for each try. A hopeless drain gives its reason only after `--wait`.
