# down_asks_other_founding

**Found by** a model, testing the operator's commands.

**How it showed.** Nodes were founded anew from the same cluster file, in other folders. `down` on a stopped node of the first founding then deleted
its unreleased steps.

**Cause.** Any quorum with the cluster's id was taken as final.

**Fix.** A quorum counts only for nodes whose records name its founding. For others, the files decide. The checks at a node's start share this.

**Test.** `test_down_asks_other_founding`.

**Cost.** Clearing the losing side of a split needs `--discard` if it has unreleased steps.
