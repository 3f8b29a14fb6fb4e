# What no survivor can know

**Problem.** After a loss past the parity, some answers are needlessly poor: a wait, or a loss that is reported and is not real.

**Choice.** They stay. In each case a second history leaves the same nodes in the same state, and there the better answer would be a silent loss
or a wrong one. Each is given here with that history. One of them could be told apart at a price, and so is a choice and not a proof: the steps in memory.

## Steps in the survivors' memory

`k07_reboot_drops_surviving_steps`. Three of five voters reboot. In their last moment they may have been cut off, elected a leader and acknowledged
a release. So a step that the others hold whole may have been released, and a released step never comes back.

| Option | Verdict |
|---|---|
| Keep every complete step | Built. In 12 of 600 simulator seeds a step came twice, or after its abort |
| Keep them for observers only | The same for observers. They would also hold memory until a rewind, which other streams may need |
| Trust a leader that survived | Only if each election first reached the disks, so releases would wait for a disk after every election. It helps in two cases of five |
| Have a release wait until some of the step's holders have applied it | Built, and [left out](bugs/k07_reboot_drops_surviving_steps.md): it stalls releases under lesser faults. It saves only steps of a few stripes: with 3 of 64 hosts lost, one 8+1 stripe in 20 is gone anyway |

An operator who names the voters as [gone for good](gone-for-good.md) does get those steps, with every reader told of the doubt.

## A stream that nobody knows

`new_stream_called_lost` and `newest_stream_lost_whole`. The disks that are left are the same whether all hosts lost power together, or these first,
while the others went on with a new stream. So a writer that begins at step 1 may be new or may be going on, and a reader that finds nothing may be early
or too late. Having a first writer wait for more disks moves the line, and for all of them would stop it at one dead host. Calling every unknown
stream lost was [built and undone](foundings.md).

## One voter empty, and one silent

`empty_voter_waits_for_silent_one`. Of five voters two run, one has restarted, one is empty and one is silent. The last three are a majority, and may have committed
alone. Only the restarted one's log says that they did not, and nothing shows whether that log is its latest. If it is not, two voters have lost memory,
which the ledger must outlast, and which two parities cover. A time limit would turn a paused node into a silent loss.

## A node that the copy calls dead

A salvage waits for the dead where [no intact disk would know of their return](witnesses.md). One reason was that going on would delete their steps, and
[that is gone](brought-steps.md). The other remains: they may be serving. In `ItMayEvenBeServingWithNodesThatNoCopyInReachKnows`, a protected cluster loses
one disk and is paused, and looks to two of its nodes like one that needs a salvage. With the wait taken out, that test fails.
