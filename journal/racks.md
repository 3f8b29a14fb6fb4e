# Surviving a rack

**Problem.** Hosts fail together. On twelve hosts in four racks, at 80% of the model's link, 0.5.0 stalled for under 0.6 s at any
fault that its parity covered. When one rack or two hosts went off for 15 s, it stalled for 11 to 17 s and lost all 16 waiting steps.
The voters were the first five hosts, so one rack had the quorum. Giving a rack's nodes one `--host` worked, but four racks then
allowed only 2+1, and two parities needed five.

**Choice.** One count, in [spread.h](../src/base/spread.h): each host counts once, and a rack counts for no more hosts than may be lost.

## Why one count is enough

A covered fault is p hosts or one rack, and that is exactly a set whose count is at most p. So every rule that counted failure domains
keeps its form and its argument:

| Rule | With the count |
|---|---|
| A stripe's fragments stand apart | Its count is its width, so r racks hold p(r-1)+p, and a byte takes r/(r-1) |
| An entry is on disk, or a catalog's page outlasts a reboot | The disks that have it count for more than p |
| A salvage may go on | The disks that are missing count for at most p |
| Room | A rack is p domains, and the reserve is for all of them |

One place needed more. A salvage asks whether the disks that are left could have been passed over. With two racks alive, an entry may be on one
host's disk, and that host's neighbours would still make its rack count. So each lost host takes one from its rack's part (`Spread::Without`).

| Other design | Why not. None was built |
|---|---|
| Racks as the only domain, with no spare | Nothing can be rebuilt after a rack's loss, and two hosts need five racks |
| As many parities as a rack has fragments, such as 9+3 | The same memory, in three times the messages, and new stored forms for parity above 2 |
| Full-width puts that crowd a rack while one is down | The ledger would have to take a client's word that a rack is silent, and acknowledge puts that are not covered |

So puts always narrow, which their reservation allows for, and only repair may crowd a rack. It does so only for a fragment that may be missing, never for
a drain. A crowded fragment counts as misplaced only while the live racks could hold its stripe, or repair would sweep for ever. Those moves come after
all others. Only a step that has had a move, or is older than a change of racks, can be crowded, so the status walks no other.

A client that found each of a rack's hosts silent in turn would wait 150 ms for each. With two silent hosts it avoids the whole rack, and begins the put
again in narrower stripes. Nor does it take silence in one rack for a sign of load, which would have made it wait 1 s.

## Faults

Each host is a network namespace with 1 Gbit/s. Eight ranks put 2 MiB each in lockstep, without pause, over 2 Gbit/s. A reader checks every byte, and 16 more steps
wait. These are single runs, with ranks in Python, on a machine with a load of 80 to 110 on 32 cores.

| Fault | Hosts | Stripes | Worst stall | Hosts covered after | Steps lost |
|---|--:|---|--:|--:|--:|
| The leader's rack is off for 15 s | 12; 24 | 3+1 | 0.29; 0.36 s | 5.6 s | 0 |
| The same, for good | 12; 24 | 3+1 | 0.40; 0.32 s | 5.7 s | 0 |
| The leader's rack is off for 15 s | 24 | 6+2 | 1.05 s, of a put that was 0.56 s old at the fault | 7.1 s | 0 |
| The leader's host, for good | 12 | 3+1 | 0.43 s | 5.7 s | 0 |
| Two hosts are off for 15 s | 24 | 16+2 | 0.24 s | 5.6 s | 0 |

Racks were covered again by the end of each run in which the rack returned, and in the one that lost a single host.

`bench/faults.py` does the same with `sluice bench`, whose reader shares the model's link. It also times a `sluice status` that begins at the fault.

| Fault | Hosts | Stripes | Worst stall | Status | Steps lost |
|---|--:|---|--:|--:|--:|
| The leader's rack, for 15 s; for good | 12 | 3+1 | 0.31; 0.37 s | 0.58; 0.49 s | 0 |
| The leader's rack, for 15 s | 24 | 6+2 | 0.43 s | 0.65 s | 0 |
| Two hosts, for 15 s | 24 | 16+2 | 0.27 s | 0.65 s | 0 |
| The same, with default settings | 24 | 8+1 | 0.20 s | 0.52 s | **3 of 16** |

Just before 0.6.0 these were run again, once each and four at a time, on a machine that others used too.

| Fault | Hosts | Stripes | Worst stall | Status | Steps lost |
|---|--:|---|--:|--:|--:|
| The leader's rack, for 15 s; for good | 12 | 3+1 | 0.29; 0.44 s | 0.53; 0.51 s | 0 |
| Two hosts, for 15 s | 24 | 16+2 | 0.31 s | 0.53 s | 0 |
| The same, with default settings | 24 | 8+1 | 0.26 s | 0.50 s | **2 of 16** |

With three of five voters silent, `status` takes 5.1 to 5.9 s, since it asks three nodes before it says that there is no quorum.

## The calm cost

Median stalls in ms, of three runs on a quiet machine with 32 cores. `ocean`, `lockstep` and `tiny` are the workloads of `sluice bench`, over loopback.

| Twelve nodes, 3+1 | Capped links | `ocean` | `lockstep` | `tiny` |
|---|--:|--:|--:|--:|
| No racks | 95.8 | 87.6 | 8.09 | 4.59 |
| `--survive rack` | 95.7 | 89.6 | 8.02 | 4.60 |

`ocean` was slower in all three pairs, by 0.6, 3.9 and 5.0%, and its runs differ by 9% among themselves. The run with racks always came second.

A later series on capped links had no quiet machine, and cannot settle 3%. By medians, racks took 1.00 and 1.04 of the time for puts of 2 MiB (three pairs; one and eight ranks to a client). For 256 KiB they took 1.14 and 1.12
in those pairs, and 1.10 and 1.03 in five more, where runs of one setting differed by a fifth and more.

A quiet machine then ran `bench/faults.py --calm 256 2048` eight times with `--data-fragments 3` and eight with `--survive rack`, each first in half of the pairs. These are the
medians and ranges of the runs' median stalls, in ms. Every value was read back right.

| A put, and ranks to a client | Hosts only | `--survive rack` | Ratio |
|---|--:|--:|--:|
| 256 KiB, 1 | 19.9 (16.9 to 20.3) | 20.1 (17.5 to 20.3) | 1.01 |
| 256 KiB, 8 | 20.1 (19.6 to 20.3) | 20.0 (19.7 to 20.2) | 1.00 |
| 2 MiB, 1 | 100.3 (94.8 to 103.6) | 100.7 (96.2 to 105.6) | 1.00 |
| 2 MiB, 8 | 100.4 (98.8 to 112.2) | 102.1 (100.3 to 108.7) | 1.02 |

So the goal of 1.03 is met by medians. In the first row a run takes either about 17 ms or about 20, for a reason that was not traced. Three runs without racks were quick and one with,
so its ratio of means is 1.045, and the median of its pairs' ratios 1.01. The other rows' means give 1.00 to 1.01.

## 16+2 is not the default

On 19 hosts or more it takes the same memory as 8+1, and survives two hosts. It was to be the default if it cost under 5% of the stall.

| 24 nodes | Capped, 4 MiB | 256 KiB | 16 KiB | `ocean` (p99) | `lockstep` (p99) | `tiny` (p99) | Protected after a host's loss |
|---|--:|--:|--:|--:|--:|--:|--:|
| 8+1 | 158.5 | 15.7 | 6.2 | 88.5 (96) | 9.58 (12.5) | 8.38 (10.5) | 5.29 s |
| 16+2 | 158.7 | **17.9** | 6.1 | 91.3 (114) | 9.97 (14.5) | 8.67 (11.2) | 5.28 s |
| 16+2, `--min-fragment 32KiB` | 159.0 | 16.1 | 6.3 | 91.1 (109) | **11.1** (15.2) | 8.63 (11.2) | |

Large puts and repair cost nothing. But a put of 256 KiB is 4+2 where it was 4+1, which costs 14% on a full link. Half the fragment size mends that, and its
messages then cost `lockstep` 16%. The slowest steps are 7 to 19% slower either way. The 16 KiB puts did not fill the link, and three copies for two would show if they did.
So two hosts of 24 still cost steps with default settings. Measure again once small puts share their stripes, which removes the first cause.

**A second try settled nothing.** Under a load of 106 to 286 on 32 cores, two runs of 8+1 differed by up to 76%.

**The third had a quiet machine, and batches and bundles.** [The trial](trials/two-parities.py) runs both clusters on the same 24 emulated hosts, by turns, with all ranks on one more host.
At 5 Gbit/s that host's link is the limit, and at 100 the cores are. These are median stalls in ms, of three runs. The last way is [a cut](alternatives/equal-bytes-cut.patch) with twice the data
fragments, down to 8 KiB each, so that it sends no more bytes than 8+1.

| Traffic | A rank's step | 5 Gbit/s: 8+1 | 16+2 | Equal bytes | 100 Gbit/s: 8+1 | 16+2 | Equal bytes |
|---|---|--:|--:|--:|--:|--:|--:|
| 300 started puts | 48 KB | 10.4 | 11.1 (+7%) | 10.6 | 10.6 | 11.5 (+9%) | 10.5 |
| A draft of 300 variables | 48 KB | 7.75 | 9.15 (+18%) | 8.14 | 7.83 | 7.88 (+1%) | 7.72 |
| `tiny` | 4 KiB | 9.69 | 10.1 (+4%) | 10.2 | 8.45 | 9.07 (+7%) | 9.25 |
| `mesh` | 160 KB to 1.4 MB, uneven | 248 | 315 (**+27%**) | 355 | 69.0 | 70.7 (+2%) | 71.7 |
| `mesh-hosts`, 256 ranks | 256 KiB | 146 | 180 (**+23%**) | 242 | 24.2 | 27.4 (**+13%**) | 28.8 |
| `lockstep` | 520 KB | 48.2 | 49.2 (+2%) | 55.3 | 11.1 | 12.2 (+10%) | 12.3 |
| `ocean` | 3 to 4 MB | 639 | 619 (-3%) | 615 | 116 | 123 (+5%) | 117 |
| `tidewater`, 64 ranks | 3.8 MB | | | | 53.6 | 52.6 (-2%) | 56.0 |
| `bulk`, 8 ranks | 32 MiB | | | | 54.6 | 62.4 (+14%) | 60.6 |

Large puts are cut alike in the last two ways, so their difference shows the noise: up to 7% in these medians, and 23% in single runs. The capped `mesh-hosts` is far outside it, with 146 to 148 against 179 to 181.
**So 8+1 stays the default, by the rule.** Nothing changes for existing clusters.

The equal cut's 242 ms was a surprise. On a busy machine it lost 1,711 packets in the link's queue of 4 MiB, where the other ways lost 250. With 96 MiB none was lost, and two runs took 191 and 160 ms, against
175 and 172 for 8+1 and 221 and 184 for 16+2. So it may well mend a full link, if its many small fragments were paced. Capped `tidewater` and `bulk` ran out of time on the quiet machine. With either stripe, hosts were
covered again 6.0 to 6.1 s after one was lost, of which 5 s go on declaring it dead (one busy run each).

**The limit.** On a full link the stall is the bytes sent. `mesh-hosts` puts 67 MB, which take at least 134 ms as 4+1 and 161 ms as 4+2, so 20% of the 23% is arithmetic. A batch is striped as one put, so from 1 MiB
it takes the same bytes either way. A lone put does not gain:

| A put or batch of | 8+1 sends | 16+2 sends | More bytes |
|---|---|---|--:|
| Under 128 KiB | 1+1 | 1+2 | 50% |
| 128 KiB | 2+1 | 2+2 | 33% |
| 256 KiB | 4+1 | 4+2 | 20% |
| 512 KiB | 8+1 | 8+2 | 11% |

No other cut avoids that. A code that outlasts two hosts in the bytes of k+1 needs 2k+2 fragments, and so twice the messages, which is what cost `lockstep` 16%.
The equal cut shows the same: where the cores are the limit, it costs `mesh-hosts` 19% and `lockstep` 11%. So either the bytes or the messages are over 5%.

| Other design | Why not. None was built |
|---|---|
| Stripes that several processes of a host share | The one way to save both. [It was built](combined-puts.md) later, for small puts that queue |
| Two parities only for puts of 1 MiB or more | One small put, such as a step's time, would leave the whole step exposed, and `status` could promise nothing |
| Nodes add the second parity after the acknowledgement | It would save a backlog at no cost to the model's link, but not the newest puts. 4+2 still takes 20% more memory, and each stripe is read once more |
| Small puts mirrored to two nodes, of which one forwards | A third hop in each small put, where the extra copy costs 4 to 7% |

## Voters

Named racks break ties between hosts. With no names, the fifths of the list of hosts stand in for racks: 0, 5, 10, 15 and 20 of 24. With `--survive rack` the racks are
the voters' domains, so the rules for moving a vote hold for them unchanged. With two parities and only two racks alive, hosts are the domains again, since
four votes would not outlast two hosts.

## Trying to break it

Real processes, on up to ten hosts in three or four racks, with both parities, drafts, mirrored puts of about 100 bytes, flash and catalogs. Between faults, nodes joined, drained, were
wiped or replaced, or changed racks. As soon as `status` claimed a rack, a rack with a voter lost its memory and disks, and steps were read and compared. With a rack away, a claim for hosts
cost a voter. Runs with flash ended in a reboot of all, without one rack's disks. Six runs lost nothing, nor did four clusters that were filled first, nor an upgraded 0.5.0.

Reading the rules found three ways to lose steps with one rack. Each has a case in `racks_test.cpp`, which failed.

| Cause | Now |
|---|---|
| A node that drains or is dead did not count in its rack. So a second drain moved sound fragments into that rack, which then had two of a stripe | It counts until its fragment has moved. That cannot deadlock: if its rack has a place for the other's fragment, it has one for its own |
| Two nodes of one host named different racks. The first was believed, even if dead, and `status` claimed protection | It says which two names differ, and claims none |
| `R1` and `r1` were two racks | Names are compared without case |

A hosts file also took `a rack=x rack=y` for a heading, and gave the last host of `a rack=x b` an earlier heading's rack. Both are refused.

Two limits showed. On racks of 4, 2 and 1 hosts, the loss of the largest leaves hosts uncovered although repair has ended, since no rack may have most of the votes. And nothing is
reserved on flash, so with that full, repair after a rack's loss waits for releases.
