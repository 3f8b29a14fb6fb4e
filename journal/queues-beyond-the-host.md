# Queues beyond a node's host

**Problem.** [The outlet](puts-first.md) keeps the queue at a node's own card short. Where the narrowest link is a rack's uplink or a switch's port, the kernel sees no queue,
and readers that caught up made the model's stall 1.8 to 4.1 times as long. Each reader host aims for a queue of its own, of 5 ms and more. Admission and the commit each
cross that queue about five times, and every acknowledgement of a fragment crosses it too.

**Choice.** Readers tell the node, with their next request, how long its last large reply queued on the way back. While that is long, the node sends large replies evenly,
at the rate that keeps the queue at 1.8 ms, or 0.6 ms beside puts. Reads wait in the outlet's line instead, where they hold up no put.

## What was not built

- **A shorter aim at the readers.** A reply of 256 KiB takes 1.4 ms of a node's link. Requests that many hosts make independently cannot fill a link with a queue of one.
- **A bound on unacknowledged bytes.** It [starved readers](pacing-replies.md) before, since their acknowledgements stand behind the puts.
- **Pacing only beside puts.** Admission comes before the first fragment, so the queue must be short already.

## The rule

`store::Pace` is shared by a node's threads, one for each card.

1. With no pace, it surveys what it sends for 24 ms. If the queue was 1.5 ms over the aim, it starts at 1.2 times that rate.
2. Each report corrects the rate in proportion to the queue's excess, and moves the estimate of the link two thirds as fast. Both slow down when reports come late.
3. The rate grows faster for a host that meets no queue, so a slow host does not set the pace for a fast one.
4. It also grows faster where the line is long. Behind a shared uplink, the node with the slowest pace otherwise holds all readers up while the link idles.
5. It never goes below 0.6 of the survey. A queue that outlasts such a cut is not the node's, and the pace is lifted for up to 8 s.
6. A host that is new, or back after a pause of 0.1 s, ends the pace and starts a survey. That happens at most ten times a second, and never while puts go first.

## Figures

They are from `bench/catch_up.py`, one run each, at real-time priority on a machine with a load of 90 to 500. "Uplink" is `--uplink-mbit 8000 --node-mbit 5000`, and "own link" is `--beyond-host`.
A stall is over the calm one, which stayed at 152 to 155 ms and 197 to 207 ms throughout. The second figure is with a host lost, and is of a single put.
The settings are switches in [a patch](alternatives/flow/pace-switches.patch).

| | Own link, 2 reader hosts | 12 | Uplink, 12 | Calm read, ms: uplink, 2 hosts | A lone host that fills its own link |
|---|---|---|---|--:|--:|
| No pace | 1.88; 2.22 | 2.4 to 2.8, earlier | 4.06; 4.89 | 166 | 132 |
| One aim of 1.5 ms, from the survey's rate, without rule 4 | 1.29; 1.64 | 1.26; 1.84 | 1.19; 1.85 | 187 | 149 |
| From 1.3 times that rate, with rule 4 | | | | 173 | 135 |
| That, with an aim of 2.5 ms | | | | 166 | 134 |
| Aims of 2.3 and 0.9 ms, and quick growth | 1.50; 2.10 | | 1.34; 2.15 | | |
| 1.8 and 0.9, and growth a quarter to half as quick | 1.34; 2.15 | | 1.22; 2.35 | | |
| 1.8 and 0.6, slower still, and a slack pace is kept for 1 s | 1.28; 1.57 | 1.27; 2.94 | 1.20; 4.00 | 173 | 135 |
| That, and a pace that keeps the queue short stays at its floor | 1.24; 1.89 | 1.29; 2.40 | 1.18; 2.54 | | |
| **That, from 1.2 times the survey, with the estimate at two thirds of the correction and not a quarter** | 1.18; 1.81 | 1.28; 1.48 | 1.39; 2.51 | 173 | 137 |
| 1.4 and 0.5, and slower again | 1.24; 1.59 | | | 182 | 140 |

The readers caught up in 1.01 to 1.07 times what the links allow. The last row costs short reads 6 to 10%. With the queues at the nodes' own cards the stall is as it was: 1.15 against 1.13.

The first design cost short reads an eighth. A trace showed that the surveys of nodes behind one uplink differed by a half, and that the queue then stood at 0.4 ms for 80 ms while the
slowest pace crept up. My guess that growth should simply be quick was wrong too: it overshoots, and the puts pay.

## On a quiet machine

Three alternate runs of a commit before the pace (ddf0a710) and of the pace without rule 6, on 32 idle cores, with the classes of `bench/catch_up.py` and no host lost.
Each run gave two stalls, and the median of five or nine calm reads. The figures are medians and ranges, in ms. Other changes lie between the two commits too.

| | Before | With the pace |
|---|---|---|
| Uplink, 12 reader hosts: the stall (calm: 202) | 774 (709 to 910), 3.8 times | 258 (222 to 382), 1.27 times |
| The backlog | 2,279 (2,273 to 2,288) | 2,275 (2,268 to 2,287) |
| A calm read | 164.7 (164.3 to 165.5) | 171.8 (171.3 to 186.3), 4.3% more |
| Uplink, 2 hosts: a calm read | 164.8 (164.7 to 165.5) | 171.6 (170.8 to 173.5), 4.1% more |
| Own link, 2 hosts: the stall (calm: 154) | 296 (279 to 306), 1.9 times | 187 (172 to 192), 1.21 times |
| The backlog | 1,782 (1,769 to 1,799) | 1,749 (1,744 to 1,762) |
| A calm read | 131.5 (127.8 to 134.3) | 133.5 (129.7 to 135.4) |
| A lone host (`--reader-hosts 1 --node-mbit 5000`): a calm read | 115.0 (113.9 to 117.8) | 114.9 (114.0 to 116.5) |

So the gain holds, though one of the uplink's six stalls was 1.9 times the calm one. Short reads that fill an uplink miss the goal of 3%. A lone host loses nothing.

## A slow host set the pace for a fast one

Rule 3 served a fast host that reads all the time. One that read now and then met the pace of a slow host's own link, and had finished before the rate had grown.
Beside a reader on 1 Gbit/s, its get of 64 MiB took 160 to 250 ms, against 80 to 140 with no pace (a loaded machine). With a first form of rule 6, in the node alone, it took 80 to 160.
In the simulator a get of 8 ms took 38 to 93 ms beside a host of 40 or 120 MiB/s.

| Tried, in the simulator | That get, ms |
|---|---|
| A report older than 0.1 s lifts a pace that is 0.2 s old | 8 to 71: the turn that was booked still held the line |
| And a lifted pace frees that turn | 8 to 64: a slow host's pace is often younger |
| Such reports lift any pace, once in 0.2 s | 8 to 70: the slow host's own reports use that up |
| Only reports older than 0.2 s | 8 to 15 after a pause of 0.4 s, but up to 161 after 0.15 s |
| **Once in 0.1 s** | 8 to 15, if the host has a report for each node |

A host had none for a node that it had barely used. So any reply now earns the next large request a report, even an empty one.
A survey that has found no queue is left alone. To restart those too made the small put of the simulator's test take 10.3 ms, and not 6.4.
That test's start is its hardest: seven others gave 3.5 to 4.8 ms, and 11.5 to 14.1 with no pace. The readers got 74 to 77% of the links, and 73 to 76% with none.
The stall has not been timed on a quiet machine with rule 6. Where so many hosts read that each pauses for 0.1 s, the rule can leave a quarter of the time unpaced.

## Other attacks

- Reports of the longest queue, of none, from the future or at random leave an honest reader over 80% of its link. They can switch the pace off while they last.
- With the pace switched off, the simulator's test of a queue beyond the host fails: 13.1 ms against its limit of 9.
- Nodes built with ThreadSanitizer ran a small `bench/never_quiet.py --beyond-host` on 30 Mbit/s for one round of its troubles, before rule 6. Readers were stopped and killed, the model was rewound and a node was wiped.
  There was no report, no hang and no wrong value.

## With a host lost

`bench/catch_up.py` ran once for each column on a quiet machine. Stalls are over the calm one, and the readers' time is over what the links allow.

| | Queues at the cards, 2 reader hosts | Uplink, 12 |
|---|--:|--:|
| Stall while readers catch up; with no pause | 1.11; 1.08 | 1.12; 1.07 |
| With a host lost | 1.40 | 2.05 |
| The readers' time; with no pause | 1.02; 1.22 | 1.01; 1.08 |
| Protected again with idle ranks; under unending load | 1.87 s; 4.73 s, or 2.5 times | Not run |

The uplink allows the put about 1.04 calm stalls, for its narrower stripes. Three puts in a row took 419, 251 and 250 ms there, where a calm one took 204. So it is the first one after the verdict that is slow.
Its median rank spent 269 ms storing, against 102, but only 20 on admission and 5 on the commit. Why it stores slowly is not known.

My guess was that repair's reads, which stay in the rack and meet no queue, make the pace grow. [Ignoring their reports](alternatives/flow/surveys-and-repair.patch) gave 538, 236 and 230 ms, and was not kept.

## What is left

- With a host lost the stall is 1.5 to 2.5, against a goal of 1.5. Rebuilds come in bursts, and the first design, which started lower, did better.
- A read of 0.15 s that fills a shared uplink is 4% slower.
- A queue that moves from node to node within tens of milliseconds outruns the pace, whose survey then overrates the link. In the simulator, twelve readers' gets of 3 MiB do that.
  A small put beside them takes 13.5 ms with no pace. With one it takes 7.7 ms if they are on two hosts, and 11 to 12.5 at every setting tried if they are on twelve. I had hoped for 5.
- While puts fill a shared uplink without pause, two reader hosts got only 40% of it the other way, with or without a pace.
- A queue that never empties is slowly taken for the clocks' drift, at 0.2 ms a second. A pace on a fast link may then let it grow again. No run read for that long without a gap.
