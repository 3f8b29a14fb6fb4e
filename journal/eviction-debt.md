# An eviction is a debt

**Problem.** Flash was used whenever a producer waited. With a reader that took one break of 15 s, slow flash made a run of 23 s
last 37 to 39 s: the steps that had been evicted took longer to fetch back than the model would have taken to make them later.

**Choice.** The leader times the producers and the devices, and lets a step be evicted only if that saves time, or loses no more
than a small allowance. A put that would otherwise time out gets flash at any speed.

## The arithmetic

Say that the model makes a step in p, and flash gives one back in f. An eviction lets the model make one step during the lag
instead of after it, which saves p. Later the readers free no memory for f. So each eviction changes the run by f - p, however fast
flash writes. While readers are fetching a backlog, the new step's write takes the device from them, and it is w + f - p.

If f is under p, the old policy was right. If it is over, the best policy for a break is never to evict. But a reader that
waits for the model looks the same as one on a break, and would then wait for ever. No policy can be best for both. One that is
never more than 10% worse than no flash may lose at most a tenth of the time that has passed, so an account earns a sixteenth, and
each eviction pays its loss from that. The rest of the tenth is left for errors in f and p.

Three signs show that waiting is not what a run without flash would do, and lift the limit: a group that has never opened a step, a
reader that has opened the step that has no room, or a later one, and a put that is about to time out. Without the third, a model with the default
timeout of 60 s would have failed with its flash empty, whenever analysis was down for a minute.

At first that sign was a put within 3 s of its own timeout. In `slow-flash.json` the account then paid for a step about every 50 s, so no put
ever got that far, and a run of 100 s was at step 13 of 20 after 330. The time now counts from the first put that the lag held.

## Options

| Option | Verdict |
|---|---|
| Decide before copying (on paper) | It needs no change to the ledger. But a device's speed is unknown until it has written, and the first eviction alone was the 13 s in the case above. A put near its timeout would also have to wait for the write |
| A probe of the device at start (on paper) | A burst passes most limits on a disk, and other users come and go |
| **Copy one step, but keep it in memory until it is paid for** | One flag in the ledger. The copy times the device, and is ready for a put that cannot wait |
| Count on the producers' refilling memory while the backlog is read (on paper) | It holds for the model's stall, but not for a run that ends soon after the lag. It only caps what the account may save up |

## Results

Six nodes of 160 MiB on loopback, 30 steps of 128 MiB with 0.2 s of compute, and one reader with one break. One run each, the two
builds at the same time, on a shared machine. Without flash a run took 22.6 to 23.5 s and stalled for 16.7 to 17.3.

| Flash a node, MiB/s | Run before, s | After | Stall before, s | After | Read back before, MiB | After |
|---|---|---|---|---|---|---|
| 2 | 36.5 | 22.8 | 30.5 | 16.8 | 128 | 0 |
| 8 | 39.1 | 22.8 | 33.5 | 17.2 | 644 | 0 |
| 20 | 38.7 | 22.7 | 32.5 | 16.3 | 1,805 | 128 |
| 40 | 31.8 | 23.0 | 16.0 | 16.8 | 3,051 | 515 |
| 100 | 21.7 | 21.7 | 4.6 | 4.5 | 3,201 | 3,180 |

With a break of 40 s at 8 MiB/s, the account paid for one step, and the run took 50.2 s against 47.8 without flash.

## What the simulator found

Those runs missed the worst case, which is flash that just breaks even. A sweep of nine speeds and three breaks in the simulator
found one run 14% longer than without flash. The policy had put f at 62 ms, from the mean of the nodes' shares, where the readers
took about 90, and it made that error 24 times at no charge. Now f is that of the node with the largest share, and only three
quarters of p count. That run is 2% shorter than without flash, and the worst of the 27 is 8% longer.

## Readers that wait for the model

`slow-flash.json` holds its readers until the model is ten steps ahead, by a means that the cluster cannot see. It took 100 s when flash was
always used, and 151 s under this policy. I looked for a rule that gives it back its 100 s and keeps the tenth for breaks. There is none. The
same workload with a break of 45 s in place of the hold does exactly the same until the readers return, so a policy must treat the two alike
until then. All that it can choose is how long puts wait before flash is used at any speed. One run each, in seconds:

| Puts wait for | Readers that wait for the model | A break of 45 s |
|---|---|---|
| Ever: no flash | Until 135 puts time out, which ends the hold early: 85 | 64 |
| No time | 101 | 126 |
| [15 s](alternatives/evict-after-15-s.patch) | 110 | 110 |
| **Their timeout, less 3 s** | 135 | 65 |

Any run that succeeds without flash has breaks shorter than the timeout, so the last row is the earliest that keeps the tenth for all of them. What
is left is to let the reader say which it is. An `Open` of a later step says so, but it counted only for the very step that had no room, since
an undeclared step has nothing to pin. The gateway now reports it as a put with no patience left. With the hold made that way, the run took 91 s.
Its floor is about 89: nine steps are written in 4.6 s each and read in 4.1, and 11 s are the model's own.

Those runs also [copied all of memory ahead](alternatives/copy-all-ahead.patch) while puts waited. That saved 5 s of 140, and I took it out: in the
simulator two breaks became 20 and 30% longer than without flash, and they were within the tenth again without it.

My first attempt at that break stopped one rank of the 24, and evicting at once then won, by 58 s to 65. The other ranks had read each step
before it left memory, so only a small part came back. The policy still charges for the whole step, since it cannot know what a rank will read.

## Readers that compute

The sweep above had quick readers. With slow ones flash made a run up to 24% longer, and so I ran [a grid](older-figures.md#a-reader-pauses) of
readers' paces, breaks and speeds. Its worst cases after each change, as the run's length over that without flash, one run each:

| | A reader of 0.65 s with a break, 9.6 MiB/s | 1.15 s, 9.6 | 1.15 s, 5.2 | 1.8 s, 5.2 |
|---|---|---|---|---|
| Before | | 1.24 | 1.10 | |
| A step is read ahead also when the one before is in memory; a free caps the account; all is copied ahead | 1.21 | 1.17 | 1.09 | 1.03 |
| And a step's room is kept free for reading ahead | 1.08 | 1.17 | | |
| And the write counts whenever both do not fit between two frees; one step is copied ahead | 1.02 | 1.09 | 1.03 | 1.12 |
| **And the account pays only for readers that have paused** | 1.00 | 1.07 | 1.00 | 1.00 |

A reader that computes has a step open only for a moment, so it had not seemed to be catching up, and writes had seemed free while they took the
device from its read-ahead. And a slow reader frees nothing for 500 ms at every step, so it had seemed to lag, and drew the allowance that is
meant for readers who may be waiting. The worst of all 28 cases is now 1.07.

## A twentieth, and back

A change that only shifted the simulator's history made the sweep fail: a break of 45 s at 8 KiB/s cost 13%. An eviction seemed to cost twice what was
foreseen, so the account was made to earn a twentieth. That passed the test, and only moved the bad cases to other breaks.

My first guess at the cause was a copy ahead that takes the device just as the readers return. But the slow cases came with the phase of the break, and a
trace of the device showed [the scrubber](bugs/scrub_holds_up_slow_flash.md). These are five speeds, seven breaks and four seeds in the simulator:

| | Account earns | Runs over a tenth longer, of 140 | The worst |
|---|---|---|---|
| Before | A sixteenth | 22 | 19% |
| | A twentieth | 6 | 13% |
| No copy ahead while readers fetch a step | A sixteenth | 21 | 19% |
| No scrubbing | A sixteenth | 0 | 8% |
| **A scrub's turn lasts 100 ms** | A sixteenth | 0 | 7% |
| | A twentieth | 0 | 6% |

## What it costs

- Readers that wait for the model by some means of their own, on flash that is slower than the model, hold it until a put is
  near its timeout. With no timeout, flash takes steps at about a sixteenth of its speed.
- While a backlog is read from flash that cannot both write and read at the readers' pace, puts wait in one long stall instead of
  many short ones. The last change above made that commoner: one case's total stall went from 1.1 s to 16.0, against 18.6 without flash, and
  another had one stall of 32 s after a break of 15, in a total of 34 against 36. I chose the bound on the run over those.

## The step that is read next

It is copied only when nothing else could make room. A step that some nodes had evicted and others were still copying did not
count as making room, so on a loaded machine the next step to be read was sometimes evicted too. It now counts, until nothing has
reached flash for 5 s.

A trace of `lagging-analysis` showed a related waste. One step was evicted on the nodes that had finished copying it, and then a
newer one wholly, so both had to be fetched. A read waits for its slowest node, so the first had its whole debt and a third of the
gain. The rest of such a step now goes before any other.

## Finding the step to evict

A step cost more the deeper the backlog was. At 12,000 steps, a profile put over 70% of a follower's control thread in the search for a victim, which walked every step at each admission that evicted.
The ledger now keeps the steps that could be evicted in an ordered set, which each change of a node's share updates. The order of victims is the same.

Five nodes of 512 MiB with flash took steps of 128 KiB that nobody read. Each cell is CPU time of the control thread for a step, in ms, on the leader and on a follower. They are single runs of an -O1 build on a busy machine,
and [catalogs](../docs/limits.md#the-ledgers-memory) came in between the two.

| Steps in the backlog | Searching | The ordered set |
|---|---|---|
| 1,000 to 2,000 | 0.79, 0.60 | 0.82, 0.34 |
| 4,000 to 8,000 | 2.15, 1.77 | 0.61, 0.40 |
| 10,000 to 12,000 | 3.88, 3.16 | 0.74, 0.32 |

The leader's reviews still walk all steps, but by the clock and not for each step.
