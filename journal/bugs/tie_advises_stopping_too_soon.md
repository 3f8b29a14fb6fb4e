# tie_advises_stopping_too_soon

**Found by** `test_ties.py`, which lost its step in 4 of 6 runs with slow disks.

**How it showed.** The sound node had just rebooted. `sluice status` advised stopping the damaged node, and `--accept-loss` then cost the steps in
memory.

**Cause.** A restarted node tells of the tie before it has a log again. Stopping another then leaves one log of three, which needs a salvage.

**Fix.** The status gives that advice only once a round of hashes has had a vote from three voters, or from every node that runs, and no node has
joined or died since. Until then it says to stop no node.

**Test.** `test_fault_during_tie_spreads_damage`, which acts as soon as the advice comes. Its own wait for the vote is gone.

**Cost.** The advice comes a second or two later.
