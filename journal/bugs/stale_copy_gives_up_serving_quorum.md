# stale_copy_gives_up_serving_quorum

**Found by** a model, checking its record of calls against the promises.

**How it showed.** Behind a partition, a ledger from before three nodes had joined accepted a loss in advance. Those nodes had a quorum throughout,
and dropped their steps when the link returned.

**Cause.** A salvage awaits only the nodes that its copy knows, and any node yielded to a founding that had given up its own.

**Fix.** A salvage that would lose every step also awaits the nodes whose notes are beside its cluster file. At first every salvage did, which stopped
a restored backup. Where the notes are not shared, a voter that has a leader does not yield to a founding that never knew it, and the two stay apart.

**Test.** `test_stale_copy_gives_up_serving_quorum`.

**Cost.** In the last case an operator must clear one side.
