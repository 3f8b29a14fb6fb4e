# Three seeds that stalled

Seeds 43856, 8108256 and 8133896 stalled on release 0.4.0. Almost any change gives a seed another history, so that they pass today shows nothing. Each
was traced in that release's own simulator, by linking one patched file against its libraries.

| Seed | What was seen | Cause | Outcome |
|---|---|---|---|
| 43856 | Six nodes stayed `recovering` | Node 0 had the last old copies of a lost step, and shed that step, so it never reported its search | It is [a bug that has been fixed](bugs/shedding_node_never_gives_up_lost_step.md). With only that fix, the seed runs the same for 32 s, and then passes |
| 8133896 | The cluster waited for two folders after the faults had ended | A pause had made one node dead. So a salvage rightly went on with two stand-ins, and the next boot hid both | The simulator had caused more losses than it allowed for. It already drew no stand-ins after a death of its own making, and now draws none after any |
| 8108256 | A drain stood still, though a node had room for its last fragment of 8,448 bytes | The ledger had 463 bytes beyond the 37,904 that it had promised to an admitted step, and the readers had been told to release nothing | Nothing was at risk, since the draining node still had the fragment. The checker counts that node's free memory as room for steps, and the ledger does not. Neither was changed |

Our first guess for the last was a catalog that a full ledger could not recall. The catalog was there.
