# rewind_beside_true_folders_is_undone

**Fixed** by [not going on](../missing-disks.md) with the wrong folders: the rewind gets `unavailable`, and there are no two sides. The argument below, for why it had to stay open, took those for granted.

**Found by** a model, fixing [true_folders_undo_what_ended_meanwhile](true_folders_undo_what_ended_meanwhile.md).

**How it shows.** As that bug, but the steps were put after the reboot that node 0 missed. The side with the wrong folders rewinds their stream, and with the true folders they are back,
behind a `data_lost`.

**Why it stayed.** Take the same two sides in the other order: node 0 and the wrong folders rewind, node 0 goes down, and the true folders go on and take new steps. Every disk then holds
what it holds here, and those steps are the only copy of results that nobody has ended. The ledger has no clock, and the hosts' clocks prove nothing across a power cut. So a rule that
deletes them here deletes them there. Planted as `end-a-later-step`, it loses all 14 steps of `RivalsTest.ItsRewindEndsNoStepThatTheTrueFoldersTookLater`.

For the same reason the true folders serve a step that node 0's side released, for as long as node 0 is down: they cannot tell that from a node that is only dead.

A stream that has gone dormant on that side, and that `sluice forget` has then wiped, has no ends left to tell.

**One case was [explained later](second_salvage_revives_released_step.md).** In one run of a model's random faults, a step was released while nodes 0 and 2 had wrong folders and node 2 was down. The next start had wrong folders
for nodes 1 and 2, and the one after that for none. The step was then served, although node 1's true folder should have had the release. It was reported too late to be traced, and has no test.

**Not built.** A second model read this argument, and found two ways around it.

| Option | Verdict |
|---|---|
| Each node notes the last era that it joined beside the cluster file, outside its own folder | It would order the sides wherever that folder is shared by both starts and writable. It came too late to be built and soaked, and a mistake in it deletes steps |
| Withhold the doubtful steps | It deletes none at once. But in the other order nothing would ever hand them back, and the rewind that the stream needs would delete them |

**Test.** `test_rewind_beside_true_folders_is_undone`, and `test_a_rewind_after_an_accepted_loss_is_not_undone` for the order in which an operator lets the wrong folders go on.
