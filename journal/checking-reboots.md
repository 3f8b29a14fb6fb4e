# Checking reboots, restarts and an operator's commands

## The problem

Release 0.1.0 passed the simulator and the history check, and yet lost steps in silence when every host rebooted, deleted
unread steps on `down`, and let a restarted consumer archive a step twice. Neither checker ever went there. Their faults stopped
at the edge of the promises, and their one model of a salvage assumed that no step survives it.

## The choice

Go past the promises, and hold the cluster to the one thing that is still promised there: no loss in silence, and none without need.

- **A disaster names what it takes,** and the rule works out what may be lost. The nemesis picks any nodes to reboot and to wipe, and
  records whether that was most voters, more disks than the parity covers, or everything. Nine kinds of disaster share one rule.
- **One sequential model for rewinds and losses** replaces the model of salvages. It keeps the consumer's archive, so it asks what the
  consumer must be told whichever process it is in. The old rule that every step from before is lost could not stay. In its place, a step
  that was seen wholly on flash must be kept, and any other is either read right or reported lost.
- **A script is a second client of that model.** Each command is a process with no handle, which is where attempts had mixed.
- **A command is tried with a step that nobody releases.** The load alone cannot show that `down` had to refuse, since its steps come and go.
- **The simulator decides what must survive from the stores,** not from the ledger: a step whose stripes can be rebuilt from flash alone
  at the moment of the cut. The ledger's own mark would have agreed with a ledger that marks too little.

Killing a process leaves the page cache, so on one machine a reboot cannot lose an unsynced write. The simulator and separate machines do that.

## What each found

Before the fixes, runs of about a minute showed an old `put` landing in a new attempt, a restarted consumer that was never told of
a rewind, and `down` deleting a node's unreleased steps.

| Found in the fixes | By | Outcome |
|---|---|---|
| The release of a kept step that had been opened before the reboot succeeded and did nothing. The step came twice, or was never freed | The simulator. With the next row, 31 seeds of 3,000 | Fixed before it was merged |
| A get through such a handle said `data_lost`, though the step was kept | The same | The same |
| A closed stream that had lost nothing told a reader from before that all was lost from step 0 | Reading the log of a seed that failed for another reason. No rule saw it | Fixed in b769844 |
| `sluice get` of a step lost past the parity did not say that it was lost, so the script never released it | The history check | Fixed in c7bc76e |

## Planted bugs

The first nemesis paused each disk with a chance of 30% before the cut. It looked harsh, and missed two of three planted bugs, because
two prompt disks are enough. Hanging every disk, either while the backlog forms or while it is released, catches them.

| Bug | Some disks lag | All disks hang |
|---|---|---|
| The ledger's copy is never synced | Seed 48 | Not run again |
| A step leaves memory before its record is on disk | Missed in 3,000 seeds | Seed 167 |
| A release is acknowledged before it is on disk | Missed in 3,000 seeds | Seed 66 |

About one seed in 50 cuts the power over an evicted step, since that takes flash, small arenas and a backlog at once.

## Failures that were the checkers' own

| Seen as | Cause |
|---|---|
| A simulated consumer waited for ever on a step that its group had given up | The step was freed while it was retired, and it never released it |
| `aborted` after a salvage | The rule ended a retirement at a salvage. Only a rewind does |
| Ranks made no progress, or a punctual one was blamed | A writer's calls run in order. The repeat of a cancelled put queued behind a put of the next step, which waited for the first step to be freed. Such puts now wait 3 s at most |
| A call outlived its timeout | Its process had been paused for 8 s, and the client counts only the time for which it runs |
| `Next` passed over a step | The restarter had dropped it unreleased, and one reader is never offered a step twice |
| A script never finished | It had declared a step to test a late `put`, and then wound down |

## On separate machines

Seven nodes of 96 MiB on two-core virtual machines, and two client machines, at 5a5ada1. A power cut there drops unsynced writes.
Each phase ran once.

| Phase | Faults | Calls | Outcome |
|---|---|---|---|
| Disasters, 110 s | Five power cuts of every host, one with a lost disk and two with disks capped at 200 operations a second. Five and two hosts rebooted. Two, five and all were wiped | 11,965 | 78 gets of steps that had outlived the voters' logs. Two violations: one the rule's, and one the cluster's |
| Covered faults, 135 s | Power cuts of one host, partitions, a lossy link, a limping node, an old and an empty disk, rotten and deleted flash, `down`, a drain, a destroyed machine | 105,458 | No violation |

After a power cut of every host the status was protected again in 2 to 9 s from the nodes' start.

At first both violations were taken for the rule's, and it was made to allow them. That was right for one:

- A rewind that was under way while every node was wiped answered `data_lost`, and succeeded when it was repeated. The answer is
  true, since the ledger has no trace of that rewind. The rule allows it, and only during the disaster.
- A consumer heard of one rewind twice. The power failed just after it was told, and the note of that was not yet on disk. The argument
  for allowing this was that the repeat can only concern steps that are in doubt anyway. But a consumer may keep what it has read of a
  step in doubt, while `rewound` tells it to discard that. If the model went on from a later checkpoint, those results were gone for
  good, and without need. A staged reboot showed it on all three seeds.

Now the note makes its entry due, so the stream's next release waits until it is on disk. That is one wait for each consumer and rewind.
The rule allows the repeat only if the consumer has released nothing since, or if more disks were lost than the parity covers.
The record from the separate machines was not checked against this rule.
