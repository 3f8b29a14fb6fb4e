# rewind_beside_true_folders_is_undone

**Open. The disks do not hold what a fix would need.**

**Found by** a model, fixing [true_folders_undo_what_ended_meanwhile](true_folders_undo_what_ended_meanwhile.md).

**How it shows.** As that bug, but the steps were put after the reboot that node 0 missed. The side with the wrong folders rewinds their stream, and with the true folders they are back,
behind a `data_lost`.

**Why it stays.** Take the same two sides in the other order: node 0 and the wrong folders rewind, node 0 goes down, and the true folders go on and take new steps. Every disk then holds
what it holds here, and those steps are the only copy of results that nobody has ended. The ledger has no clock, and the hosts' clocks prove nothing across a power cut. So a rule that
deletes them here deletes them there. Planted as `end-a-later-step`, it loses all 14 steps of `RivalsTest.ItsRewindEndsNoStepThatTheTrueFoldersTookLater`.

For the same reason the true folders serve a step that node 0's side released, for as long as node 0 is down: they cannot tell that from a node that is only dead.

**Test.** `test_rewind_beside_true_folders_is_undone` in tests/bugs/recovery, which is expected to fail.
