# freed_step_holds_observer

**Found by** the history check.

**How it showed.** One node was silent, and a step was freed while an observer read it. The get ran out its timeout of 6 s with `unavailable`, in 4 runs of 4.

**Cause.** The other nodes said that their fragments were gone, and the rebuild waited 4 s a round for the silent one. The client asked the ledger only afterwards.

**Fix.** A transfer tells its caller of each absent fragment. The client then asks the ledger while the transfer goes on, at most five times a second, and gives the transfer up if the step has ended.
That also serves a consumer whose step is aborted or rewound.

| Option | Why not |
|---|---|
| End the transfer at the first absent fragment | After a node has come back empty, every get would start again |
| End a rebuild once more is absent than parity covers | The silent node may still have the very fragment, and a step that is being dropped is at first absent from fewer |
| Plan the get again, as the question | It costs a whole plan, and some plans own the memory that the transfer writes to |

**Tests.** `test_freed_step_holds_observer`, and the staged `EndedStepsTest`. My first two versions of that passed without the fix, since a step of many stripes had one that avoided the silent node.
With one stripe, 1 seed of the first 5 fails without it, so it runs 20.
