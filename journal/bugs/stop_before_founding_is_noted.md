# stop_before_founding_is_noted

**Found by** a model, testing the fix of [early_stop_hides_later_loss](early_stop_hides_later_loss.md).

**How it showed.** The first node stopped before it had written `cluster.founded`. After a later wipe of every node, `next` skipped a lost step in silence.
Another tester got the same by draining that node, or taking its folder down: `first_node_takes_founding_note`.

**Cause.** One node wrote the note for all, and `down` of that node removed it.

**Fix.** Beside a file from `sluice init`, each node has its own note, and `down` removes only that. Each also tells the founder whether it had ended
empty, so a clean stop is now known where the hosts have their own copies of the file.

**Test.** `test_stop_before_founding_is_noted`, `test_first_node_takes_founding_note` and `test_a_good_stop_is_known_from_copies`.

**Cost.** One small file for each node.
