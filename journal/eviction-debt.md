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
reader that waits for the very step that has no room, and a put that is about to time out. Without the third, a model with the default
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

## What it costs

- Readers that wait for the model by some means of their own, on flash that is slower than the model, hold it until a put is
  near its timeout. With no timeout, flash takes steps at about a sixteenth of its speed. `slow-flash.json` is such a workload, and went from about 100 s to 151.
- While a backlog is read from flash that cannot both write and read at the model's pace, puts wait in one long stall instead of
  many short ones. That is the likely reason why the last step of a run on 64 nodes waited 9 to 12 s. No later step was left to
  pay for another eviction, but the policy cannot know where a run ends.
- A reader that is always slower than the model gains nothing from flash, though the model finishes sooner. The run is then longer
  by whatever part of f [reading ahead](read-back.md) cannot hide, which needs free room for a step. This is not weighed.

## The step that is read next

It is copied only when nothing else could make room. A step that some nodes had evicted and others were still copying did not
count as making room, so on a loaded machine the next step to be read was sometimes evicted too. It now counts, until nothing has
reached flash for 5 s.

A trace of `lagging-analysis` showed a related waste. One step was evicted on the nodes that had finished copying it, and then a
newer one wholly, so both had to be fetched. A read waits for its slowest node, so the first had its whole debt and a third of the
gain. The rest of such a step now goes before any other.
