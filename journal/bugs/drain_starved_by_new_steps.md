# drain_starved_by_new_steps

**Found by** a model, checking histories.

**How it showed.** With two parities on four nodes, and analysis one step behind, `sluice drain` was refused for all of its `--wait`, while 74 steps came and went.

**Cause.** A drain does not begin while a step is striped over more domains than would stay: see [second_drain_never_ends](second_drain_never_ends.md). Stripes usually leave
one domain spare, so new steps already fit. With a parity of two in four domains they leave none, and each new step was as wide as the last.

**Fix.** If new steps are too wide as well, the node begins to leave at once. That narrows them, and it keeps its parts of the older ones until they are released.

| Option | Why not |
|---|---|
| Always begin at once | A drain cannot be undone, and a hopeless one would again never end |
| Refuse as before, but narrow new stripes meanwhile | The ledger has no clock, so an operator who gave up would leave the cluster on mirrors without a word |

**Test.** `test_drain_starved_by_new_steps`.

**Cost.** In that one kind of cluster, a drain behind steps that nobody releases is not refused. It stays under way, and the command says why.
