# fourth_vote_exposes_one_site

**Found by** a model, testing the nodes and their recovery.

**How it showed.** Three hosts or racks had 2, 1 and 1 nodes, and a fifth node joined. For 130 ms, or one sync, the first site had two of four votes.
Its loss then left no quorum until it returned, or an operator gave it up.

**Cause.** Votes change one at a time, and `Steering` begins to grow to five as soon as five nodes are fit.

**Fix.** **Open.** Nothing was tried. `recover --gone` should now go on from there without a loss. The window shrinks if growth waits for both
newcomers, and closes only with a joint change, or a refounding by two of four logs in two sites.

**Test.** `test_fourth_vote_exposes_one_site`, which is expected to fail.

**Cost.** None.
