# regained_step_stays_lost

**Found by** a model, testing the operator's tools.

**How it showed.** A step was written off, and then enough of it turned up for every get to succeed. It stayed `lost`, with no
parity, and the cluster never became protected.

**Cause.** A write-off shrinks a node's share, so the node no longer lacked anything and never tried again.

**Fix.** Whenever a fragment of a lost step moves or turns up, each node seeks what it had written off once more. Its share grows
with what it rebuilds, and steps are evicted if it has no room for that.

**Test.** `LostStepsTest.TheyAreRebuiltOnceEnoughOfThemTurnsUp`.

**Cost.** Each such change, and each restart, costs a node one more proof of what is lost.
