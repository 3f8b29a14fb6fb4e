# Figures that left the manual

These stood in the manual until release 0.6.0, and are kept as they were, each with its method. None has been repeated on that release unless it says so. [Performance](../docs/performance.md) has the newest figures of the main job.

## Puts, other shapes of job, and runs between machines

Unless a section says otherwise, figures are from release builds of 0.4.0, on a quiet virtual machine with 32 AMD EPYC
cores that ranks and nodes share. Hosts and links are emulated there, with an MTU of 9,000. No real network card has
been measured. [The journal](figures-of-0.4.0.md) has the commits and every run, and
`journal/trials/figures/parts.sh PART` repeats a section.

Each Blosc figure of the comparison with the peers is the better of LZ4 and Zstandard at level 1.

With [12 bits kept](../docs/precision.md), the stall is 124 ms with land and 150 ms in open sea. As many bytes of one float64
field took 276 and 388 ms, in one run of the part `fields`.

### The first and the worst steps

One host puts 512 MiB through 25 Gbit/s, with the values of `sluice bench`. Each row is one run of 100 steps of the part
`tails`, in ms.

| Ranks | Values | First | Median | p99 | Worst of the later ones |
|---|---|--:|--:|--:|--:|
| 4 | `land` | 117 | 88 | 101 | 114 |
| | `sea` | 154 | 128 | 141 | 144 |
| | `noise` | 211 | 206 | 224 | 229 |
| 128 | `land` | 202 | 93 | 107 | 127 |
| | `sea` | 226 | 135 | 159 | 162 |
| | `noise` | 228 | 212 | 219 | 219 |

### Other shapes of job

These put noise. Each figure is the median of three runs, in ms.

| Part | Case | Stall | For comparison |
|---|---|--:|---|
| `cards` | Four cards of 1 Gbit/s a host | 159 | 611 with one |
| | Four of 5 Gbit/s | 41 | 126 with one |
| `small` | 256 puts of 80 KiB | 64 | 49 in 16 large puts |
| `hosts` | 120 rank hosts on four nodes | 358 | The links allow 302 |
| `uncapped` | 128 ranks on a link with no cap | 50 | 70 over plain TCP, with `bare_step` |
| `beside` | The p99 of puts of 512 KiB, during and between their host's bulk steps | 28 | A bulk step takes 2,537 |

### The whole step of 2 TB

The command was `sluice bench bench/workloads/tidewater-full-size.json --cluster FILE --hosts 32 --patience 10m`. The machines' speeds varied by a factor of two or more.

A step took 1.18 TB of memory, packed and with parity. The destroyed machine was declared dead after 5.3 s, and the cluster was protected again after 53 s.
In every step, nine tenths of the ranks had sealed within 80 s. One slow rank host set the stall of each of the first two, for a reason that is not known.

### A mesh of 20,480 + 4,096 ranks

These are single runs of `mesh-20480.json` and its variants, at commit `ad47a3eb`, on the same kind of network. The mesh has 335 million cells, and a step is scaled down to 5.4 GB. There were 128 nodes of 3 GiB on 32 machines, with no flash.

| Seconds | Ranks share clients, on 20 hosts | Each rank has its own, on 192 hosts |
|---|--:|--:|
| The put over plain TCP | 0.7 | 1.3 |
| The stall of the first step, and the median of later ones | 2.7, 0.7 | 7.2, 2.3 |
| The whole first step with its reading, and later ones | 7.0, 2.6 | 15.3, 12.1 |
| The same, cut into blocks | 1.7, 1.5 | 4.8, 4.6 |
| The same, with each rank's cells in 128 runs instead of 8 | 10.3, 8.1 | 30.0, 28.3 |
| The median stall behind 1 to 10 unread steps of noise | 0.84 | 2.3 |
| The same behind 31 to 42, until memory is 81% full | 0.92 | Not run |
| Until a destroyed machine's four nodes are declared dead | 5.2, 5.5 | 5.4 |
| The worst stall while that is repaired and the readers catch up | 5.1 | 21.4 |

Each further unread step cost a node 0.11 MiB of records. Over 1,000 small steps, the median stall was 325 ms in the first hundred and 341 ms in the last, and a node's heap did not grow.
Reading a mesh takes many small packets, and this network carries under 90,000 a second for each machine. With 1,229 clients on each host, one read of the finer cut had not ended after 60 s, and that run was stopped.
[The journal](full-size.md) has every run.

### Smaller steps, on an earlier release

The following are **from release 0.2.0,** which did not pack, and have not been repeated. The machines were virtual, and
their network was a tunnel with a round trip of 2 ms. Plain TCP moved the same bytes with no checksums and no ledger.
[The journal](figures-of-0.2.0.md) has the method and every run.

| Question | Sluice | Plain TCP | Valkey with a replica |
|---|---|---|---|
| The stall of `tidewater`: 4,096 + 512 ranks, 64 nodes, 15.6 GB a step | 1.3 to 1.4 s | 1.2 to 1.4 s | 7.9 s |
| The same on machines whose hosts were busy | 1.7 to 4.5 s | 1.5 to 5.1 s | |
| Its rate with no compute time, in GB/s put, read and freed | 5.3 to 5.6 | 6.1 to 7.8 | 2.2 to 2.5 |
| A step of `headroom`: 131,072 producers, 1,000 nodes, 10 GiB | 4.2 to 4.4 s | 3.7 to 4.4 s | |

## 2 TB on 128 nodes: an estimate

This is arithmetic. A model that makes 2 TB every 25 s, and may lose 5% of its time, can stall for 1.25 s. Take 128 nodes,
and 160 hosts of 128 ranks, each with one link of 100 Gbit/s. A rank then has the same share of a link as in the first
table, and twice the bytes. A node takes 15.6 GB of fields.

| Limit, in seconds | From | With land | Open sea | Noise |
|---|---|--:|--:|--:|
| A rank host's link | 2.02 times the first table's stall | 0.48 | 0.62 | 1.15 |
| A node's link | 0.48, 0.62 and 1.13 bytes sent for each | 0.60 | 0.78 | 1.41 |
| A node's intake, as far as it has been shown | 11.7, 10.3 and 8.4 GB/s | 1.34 | 1.52 | 1.86 |

These overlap. So the links allow the target with real fields, and not with noise. No node has been shown to take fields in
fast enough, though. [That measurement](packing.md#one-whole-node-missed) had no parity, which would add up to an eighth, and
its ranks shared the node's cores. If a node does no better on its own machine, real fields need 155 to 175 nodes.

## One machine

These are medians of three runs of `sluice bench bench/workloads/NAME.json --values noise`, over loopback.
[Benchmarks](../docs/performance.md#measuring-your-own) describes the workloads. The last two columns are from
[another series](hops.md#the-goals), with the options of `bench/compare.py`.

| Workload | Steps a second | Times Valkey with a replica | Times SST |
|---|--:|--:|--:|
| `bulk`: 32 ranks of 32 MiB | 8.3 | | |
| `many`: 256 ranks of 1 MiB | 25.4 | 2.08 | 1.04 |
| `tiny`: 256 ranks of 4 KiB | 209 | 1.26 | 1.70 |
| `lockstep` | 77.1 | | |
| `ocean` | 9.9 | | |
| `tidewater-one-machine`: 4,096 + 512 ranks | 1.67 | | |

Large steps are bound by two hops of the kernel's TCP, and by memory traffic. `tiny` waits for the ledger's log.

## A long run

`journal/trials/figures/drift.py 64 200002` puts 200,000 steps of 256 KiB from 64 ranks on a mesh to six nodes. Four
readers stay 200 to 400 steps behind. This is one run, which took nine minutes.

| | First 20,000 steps | Last 20,000 | The worst tenth of the run |
|---|--:|--:|--:|
| Median stall, ms | 2.25 | 2.34 | 2.52 |
| p99 stall, ms | 7.27 | 7.75 | 7.75 |
| The largest heap of a node, MiB | 17.4 | 17.9 | 17.9 |
| All ranks' heaps, MiB | 132.1 | 134.5 | 134.5 |

## Packing

In one such run, 16 ranks put 772 MB of
ocean fields through 12.5 Gbit/s, and read them back. Unpacked, a whole get takes about 500 ms there.

| Values | Stored smaller by | Whole get, ms | Get of one column, ms |
|---|--:|--:|--:|
| float32 with land | 2.42 | 213 | 92 |
| float32 in open sea | 1.86 | 321 | 113 |
| float64 with land | 2.08 | 238 | 57 |
| float64 in open sea | 1.48 | 366 | 69 |

The slowest host sets a model's stall, so use the figure for open sea to estimate that, and the average of your hosts to
estimate memory. Fields of float64 pack less, because their last digits are noise.

An import cuts the arrays anew, and ocean fields have then taken up to 13% more room. A packed put's record has one more byte for each data fragment, which is 4 MB for each TB of a step.

In one measurement, with 16 ranks on a link of 12.5 Gbit/s, the model had its 772 MB of ocean fields back after 0.06 s,
and they were saved after 0.28 s. A blocking put took 0.25 s. [The journal](early-puts.md) has the method.

## Thin reads

These are the bytes of `bench/thin_reads.py`, for a float32 array of 32 x 1,024 x 2,048 in 16 tiles, on five nodes. They
hardly change if the step is packed.

| Read | Returned | Sent by the nodes | All packets, both ways |
|---|---|---|---|
| `[:, ::8, ::8]` | 4,194,304 | 4,202,564 | 4,251,471 |
| `[:, ::64, ::64]` | 65,536 | 65,696 | 108,338 |
| 10,000 stations | 1,280,000 | 1,278,336 | 1,822,659 |
| 2 stations | 256 | 296 | 4,510 |
| Statistics of all 268 MB | | 59,136 | 281,056 |

## Several cards

On emulated links of 500 Mbit/s, a step of 64 MiB a host stalled for 1.4 s with one card and 0.36 s with four, whether a
host had 1 rank or 64. Several real cards have not been measured.

## Coupling

The table counts the messages that follow one another between one model's put and the other's next put.

| One way: put, open, get and release | Three nodes | Four to 16 nodes |
|---|--:|--:|
| Puts of up to 8 KiB, if the release is not awaited | 6 | 8 |
| The same, with a blocking release | 10 | 14 |
| Larger puts, with a blocking release | 16 | 22 |

An exchange is both ways, with 8 KiB from each rank. These are medians in ms, on a virtual machine with 32 AMD EPYC
cores that nodes and ranks share. Every value is checked.

```sh
sluice up --dir /dev/shm/cluster --nodes 3 --memory 2000MiB --threads 2
SLUICE_CLUSTER=/dev/shm/cluster/cluster.json build/bin/exchange --pairs 1    # --overlap does not await releases
```

| Pairs of ranks | Three nodes | On 0.3.0 | Ten nodes | On 0.3.0 |
|---|--:|--:|--:|--:|
| 1 | 1.27 | 1.49 | 1.66 | 2.05 |
| 1, with `--overlap` | 1.18 | 1.27 | 1.27 | 1.88 |
| 256 | 21.7 | 20.9 | 16.9 | 19.7 |

On one machine the time falls much less than the hops do. Fewer hops should gain more where links are slower than the
software, which has only been simulated.

## Ensembles

`build/bin/ensemble_bench` runs on the cluster of `$SLUICE_CLUSTER`, which should have no flash and no other users. Its
defaults need about 10 GiB, and `--help` lists the options.

| Job | What it does |
|---|---|
| 155 members | Each is a process with 48 ranks of 256 KiB, on four clients. They put at even intervals through each period, or all together |
| Deaths | In each step one member is killed amid its puts. A new process rewinds, and puts the step again |
| The reader | Ten ranks each open a step of every member, check a tenth of its bytes, and then release all 155 |
| The neighbour | 80 ranks of 4 MiB put without a pause. Their backlog fills all the memory that it may, and a step is freed only when they are refused room |

Each trial prints a line of JSON. `stall_ms` is the time until all of a member's puts of a step are acknowledged, over
all members and steps. `comeback_ms` is the time from each of the `deaths` until that member's step is put. The other
fields are `verified_bytes`, `neighbour_mb_per_s`, and `neighbour_backlog_bytes`, which is the backlog that filled
memory.

These figures are from ten nodes of 1 GiB. Every process had an emulated host with a link of 1 Gbit/s, so the
neighbour's ten hosts could fill all the nodes' links. All ran on one quiet machine with 32 cores, in a release build,
and each cell has two runs.

```text
OPTIONS="--steps 3" tests/bugs/run.sh tests/bugs/full/measure_ensemble.py -s
```

| Trial | Median stall, ms | p99, ms | The neighbour, MB/s |
|---|---|---|---|
| One member alone | 131; 130 | 132; 132 | |
| Staggered | 132; 132 | 145; 143 | |
| Staggered, with the neighbour | 232; 235 | 313; 331 | 646; 651 |
| Together | 2,083; 2,077 | 2,858; 3,080 | |
| Together, with the neighbour | 2,151; 2,193 | 3,250; 3,054 | 553; 516 |

Hosts share a node's link about equally, whichever streams they put. So a neighbour with many more hosts than there are
nodes would slow a member more than this.

## The archive

These are medians of three runs of `bench/archive_rate.py`, on four cores of a quiet AMD EPYC machine whose disk takes
about 2,800 MB/s. The archive works off a backlog of ocean temperatures in float32, which shrink 2.2 to 2.4 times. The
last column compares it with the compressor alone, on the same cores.

| A step | MB/s of steps | Of the compressor's rate |
|---|---|---|
| 4 arrays of 64 MiB | 1,280 | 68% |
| 100 arrays of 1 MiB | 1,080 | 58% |
| 1 array of 8 MiB | 1,020 | 57% |
| 500 arrays of 16 KiB | 440 | 39% |
| 4 arrays of 32 MiB, with `--mean 24` | 1,240 | 71% |
| The same, if the model announces its checkpoints | 2,970 | It compresses little |

The script takes a `.npy` file of real values, and needs numcodecs and about 20 GiB of memory. With a queue limit of 1 the archive is slower, since each step is synced by itself.

## Deep backlogs

These figures are for 60 unread steps of 16,384 ranks, each rank putting 4 KiB. Each is one run on a busy machine of 32 cores, in a build with `-O1`. The last column is release 0.3.0 with a `--ledger-memory` large enough to take that backlog.

| | 16 nodes | 128 nodes | 0.3.0, 16 nodes |
|---|--:|--:|--:|
| A node's heap and pages for each further step, MiB | 0.37 | 0.07 | 2.06 |
| A frozen leader is declared dead after, s | 5.2 | 5.2 | 7.5 |
| Reading and releasing all the steps, s | 7.9 | 12.3 | 6.1 |

On 16 nodes of 1 GiB, that backlog is protected again 3.1 s after a killed node is declared dead. That is the median of three runs of a release build, on a quiet machine of 32 cores. [The journal](catalogs.md) has the method.

## Sizing Tidewater

As an example, take Tidewater, an ocean model with 4,096 ranks and steps of 2 TB. Its cluster has 64 hosts of 256 GB,
each with `--memory 200GiB`. The following figures are calculated, not measured.

| Quantity | Calculation | Result |
|---|---|---|
| A step with parity and checksums | 2 TB x 9/8 x 1.003 | 2.26 TB, or 35 GB a node |
| A node's room for steps | 98.4% of the 191 GiB that hold data | 202 GB |
| Steps that fit in memory | 202 / 35 | 5: one filling, one being read and three waiting |
| The same if Sluice kept two copies instead of parity | 202 / 63 | 3 |
| Time to put a step, at 100 Gbit/s a node | 35 GB / 12.5 GB/s | 2.8 s at best |
| Time to write a step to flash, at 3 GB/s a node | 35 GB / 3 GB/s | 12 s. While analysis lags, the model cannot go faster than this |
| The backlog that `--flash 1500GB` holds | 1,500 / 35 | 42 steps |
| Repair after losing a node that holds five steps | 8 x 175 GB read, over 63 nodes | 22 GB a node |

`/dev/shm` is usually half of a host's RAM, so nodes of that size need a larger one. Root can make it so with
`mount -o remount,size=210G /dev/shm`. Otherwise a node's default is 107 GiB, and three steps fit.

## Full nodes

All nodes ran on one quiet machine with 32 cores, in a release build. Each figure is one run of
`tests/bugs/run.sh tests/bugs/full/measure_full_nodes.py -s`. No node of 200 GiB has been run.

| Seconds, for a node of | 2 GiB | 8 GiB | 24 GiB | 5 GiB in 737,000 fragments |
|---|---|---|---|---|
| From a first start until it has joined | 0.18, 0.18 | 0.17, 0.50 | 0.15, 0.17 | |
| From a restart until it has joined | 0.14, 0.07 | 0.08, 0.08 | 0.14, 0.13 | 0.28, 0.24 |
| And until it protects | 0.16, 0.22 | 2.72, 0.23 | 8.63, 0.46 | 0.87, 0.97 |
| From returning empty until it is repaired | 1.14, 1.09 | 1.80, 1.62 | 4.18, 3.89 | 9.38, 9.15 |

The last three rows are for one of four such nodes, each about 60% full, on loopback.

The next runs had idle links of 125 Mbit/s, fragments of 32 KiB, and memory 85% full. The links allow an eighth of their
sum.

| Nodes | Clients that had put | Lost, MiB | Until protected, s | Of what the links allow |
|---|---|---|---|---|
| 10 | 128 | 464 | 32.1 | 78% |
| 32 | 128 | 524 | 14.0 | 63% |
| 32 | 768 | 428 | 10.0 | 72% |

Every other node of a stripe must send its fragment, so the node that shares most stripes with the lost one sets the
pace. Its link was 97% used in the first run, and 88% in the others. Nodes share stripes more evenly the more clients
have put, and the more each has: a client draws new partners after each 32 MiB times the number of nodes.

While one of ten nodes was dead and repaired, no turn of a control thread took more processor time than this. A node of
200 GiB holds about 700,000 fragments.

| Fragments a node | 88,000 | 641,000 |
|---|---|---|
| Longest turn, ms | 2.9 | 14.7 |

The turns of a repair with millions of fragments on flash have not been measured. On a busy machine and with `-O1`, a
single step of 1.8 million fragments on six nodes was put, evicted, read ahead, and searched by a status that lacked two
nodes. The longest turn took 4.1 ms.

A host with four of 40 nodes failed behind a backlog of 10 GiB, while steps of 32 MiB went through without a pause. The
worst stall before had been at most 0.05 s, and the cluster was protected again after 10 or 11 s.

| The four nodes | Worst stall, s | New leaders | Longest turn, ms |
|---|---|---|---|
| Are killed | 0.28 | 0 | 15.5 |
| Fall silent | 0.27 | 0 | 26.2 |
| Are killed, with the leader | 0.21 | 1 | 15.3 |
| Fall silent, with the leader | 0.25 | 1 | 17.8 |

## Limits

- Before Linux 6.1 an arena has no huge pages. The kernel then takes about 0.15 s a GiB to end a node's process, and a
  restart about 0.04 s a GiB.
- Fragments of under 128 KiB share their stripes with the same few neighbours, whose links then limit repair in a
  cluster of any size.

## Slow nodes

The nodes were two-core VMs, and the ranks ran on four-core VMs, with a round trip of 2 ms. Each figure is one run, and
every value was verified. [The journal](sick-nodes.md) has the method.

The first table is for ten nodes at full load, with 60 producers of 1 MiB. It compares the rate in seconds 2 to 12 of
the trouble with the rate before it.

| Trouble | Rate left | Shunned after |
|---|---|---|
| A node shares one core with 20 spinning processes | 107% | 0.2 s |
| The leader does | 93% | 1.0 s |
| A node is paused for 50 ms in every 100 | 95% | 0.5 s |
| The leader of nine loses 10% of its packets and adds 30 ms, under a light load | The median put stays at 15 ms | 0.3 s |

The second is for `tidewater.json` on 64 nodes, with blocking puts and a usual stall of 0.9 to 1.07 s.

| What happens to one host, for 3 s during a put | That step's stall |
|---|---|
| It is cut off, and it was the leader | 1.20 s |
| It is cut off, and it relayed the leader's messages to other nodes | 1.03 s |
| It is paused, in four trials | 0.99 to 1.20 s |

Among 1,000 nodes, a vanished gateway, relay or leader added 0.08 to 0.13 s, in one trial of each. That is from the
simulator, at a light load: `build/bin/staged_test --gtest_filter='VanishedMachine.*'`. To try a slow node on one
machine, run `sluice bench bench/workloads/sick-nodes.json`.

When many ranks read the same few MiB, up to 16 nodes serve each of those fragments. Every reader still gets its own
copy over the network, even where many share a host, so the time grows with their number.

On 64 nodes, 2,000 readers of 8 MiB took 6 to 8 times as long as 200, and no node sent over 3% of the bytes. On one
machine, whose cores are the limit, they took 10 to 11 times as long. [The journal](hot-regions.md) has the
method.

## Under pressure

Unless a section says otherwise, each figure is from `sluice bench bench/workloads/NAME.json` on one 32-core AMD EPYC virtual machine with one disk.
Other work shared it, so timings are noisy.

**These figures are from release 0.2.0,** and have not been repeated. That release let an unfinished step leave memory, kept less room free for repair, and did not pack.
[Faults on full nodes](#full-nodes) has repair on 0.4.0.

## Late ranks, lagging readers and full memory

The first three workloads use ten nodes and steps of 412 MiB, from 135 producers to 37 consumers.

| Workload | Question | Result |
|---|---|---|
| `late-producer` | One rank is 3 s late, and newer steps fill memory. How long does its put take? | 14 ms, in one run whose median stall was 23 ms. The others waited about 2.1 s |
| | A rank dies. When have the readers given its step up, with a fill timeout of 4 s? | After 4.0 s |
| `lagging-analysis` | Analysis falls three steps behind, with a step a second and flash of 50 MiB/s a node. What is the worst stall? | 208, 375 and 256 ms, against 219, 166 and 140 before. About 1,100 MiB went to flash, and one step was read back, once |
| `slow-flash` | Analysis waits for the model to be ten steps ahead, and flash has a fifth of the model's pace: the worst case. How long do puts wait? | 120 s of a run of 140, which includes one timeout of a put. None failed. If a reader waits in `Open`, 70 s of 91 |
| `fill-to-refusal` | How much of nine nodes of 512 MiB takes data? A mirror stays under 50% | 66.7%. The largest node peaked at 472 MiB |

## A reader pauses

A reader stops for 15 s in a run of 30 steps of 128 MiB, with 0.2 s of compute, on six nodes of 160 MiB. One run each:

| Flash a node, MiB/s | None | 2 | 8 | 20 | 40 | 100 |
|---|---|---|---|---|---|---|
| The run, s | 23.3 | 22.8 | 22.8 | 22.7 | 23.0 | 21.7 |
| The model's total stall, s | 17.2 | 16.8 | 17.2 | 16.3 | 16.8 | 4.5 |

Readers that compute, in 40 steps of 80 MiB with 0.75 s of compute, on 16 nodes of 64 MiB. Each cell is the run and the model's total stall, in seconds,
from one run on a quiet machine. Flash of 6.4 MiB/s gives a step back as fast as the model makes one.

| A reader's compute, and its one pause | No flash | 20 MiB/s a node | 13 | 9.6 | 5.2 |
|---|---|---|---|---|---|
| None, 20 s | 47.6, 17.4 | 34.2, 4.1 | 37.5, 7.2 | 40.6, 10.4 | 47.3, 17.1 |
| 0.65 s, 20 s | 48.7, 18.6 | 48.6, 1.1 | 48.5, 16.0 | 48.9, 16.3 | 49.1, 18.9 |
| 1.15 s, none | 46.9, 11.4 | 47.5, 1.2 | 47.7, 1.1 | 50.4, 13.6 | 47.0, 11.4 |
| 1.8 s, none | 72.8, 33.4 | 73.4, 1.1 | 73.4, 1.1 | 73.8, 1.0 | 72.8, 33.4 |

Flash can make a run over a tenth longer if a pause outlasts a put's timeout, since that put would otherwise fail. Flash that cannot both write and read a
step at the readers' pace may only move the model's stall from the pause to the catch-up.

## Reading back

How much of the devices' rate [readers of a backlog](../docs/flash.md#when-flash-is-used) get:

| Five nodes with capped flash | Share of the devices' rate |
|---|---|
| Steps of 256 MiB in tiles, 15 readers | 87% |
| 16 MiB, with a reader that computes for as long as it reads | 100% |
| 16 MiB from 256 writers, at 10 to 50 MiB/s a node | 98% |
| 1 MiB from 64 writers, likewise | 96 to 97% |
| 256 KiB, at 10 and 20 MiB/s | 96% |

One reader takes steps of 256 KiB from flash at no more than 130 to 160 MiB/s, and from memory at 215 to 235, since each costs an open, a get and a release.

[The journal](read-back.md) has the method, and what each part gains.

## Languages

```sh
make && /usr/bin/python3 bench/languages/run.py --rounds 9
```

One client puts float64 arrays to five nodes on its own machine, gets them back and checks every
value. A get includes opening and releasing the step. Rates are medians, in MB/s of payload.

These figures are from a 32-core AMD EPYC virtual machine that was busy with other work (load
average 85 to 166). The four libraries run the same code on large arrays, so the spread between them
there, up to about 20%, is noise.

| Case | | C++ | C | Fortran | Python | Command |
|---|---|--:|--:|--:|--:|--:|
| One array of 1 GiB | put | 2,409 | 2,754 | 2,571 | 2,647 | 1,563 |
| | get | 5,015 | 6,070 | 5,382 | 5,677 | 1,569 |
| 256 MiB inside a halo, in rows of 2 KiB (`--case haloed --rounds 40`) | put | 2,364 | 2,456 | 2,405 | 2,408 | |
| | get | 3,134 | 3,503 | 3,620 | 3,631 | |
| 400 arrays of 8 KiB in one call (`--case "400 small" --rounds 5`, load about 40) | put | 936 | 833 | 816 | 777 | 84 |
| | get | 1,296 | 1,090 | 1,039 | 1,084 | 58 |

The command moves files in `/dev/shm`, which `dd` fills at 2,300 MB/s on that machine. The 400 arrays are
400 files and take four commands, so starting processes and opening files set their rate.

## Subscriptions

```sh
make && /usr/bin/python3 bench/languages/run.py --subscribed
```

This times each case for a declared group, a [subscriber](../docs/subscriptions.md) and a [worker](../docs/workers.md). All send the same messages for a step. On a busy machine, no language showed a difference beyond
the noise of about 20%, with steps of 8 KiB or 64 MiB. `subscribe` itself waits for the nodes' disks, which took 4 ms on local ones.
`bench/languages/dealing.py` times many workers, and waits for many streams.

## Index lists

```sh
make && /usr/bin/python3 bench/meshes/time_lists.py --e3sm E3SM-IO/datasets
```

Each rank is a process, and six nodes share their machine. Four readers (in `mesh`, 28) each get a part that cuts across every
writer's list, and check every value. The shares are of the rate at which the same ranks move the same bytes as one box each, in the
same language. They are medians of three runs on a quiet 32-core AMD EPYC virtual machine, at `1898833`.

| Case | MB a step | Steps a second, C++ | C++ | C | Fortran | Python |
|---|--:|--:|--:|--:|--:|--:|
| `mesh`: 65 arrays on 192 ranks | 93.5 | 30.9 | 68% | 69% | 69% | 72% |
| 163,842 cells that 16 ranks own at random | 0.7 | 372 | 82% | 85% | 83% | 87% |
| 10 arrays of 2.6 million such cells | 104.9 | 35.7 | 69% | 64% | 64% | 66% |
| The same, read as another random partition | 104.9 | 20.1 | 38% | 38% | 40% | 41% |

The maps of [E3SM-IO](https://github.com/Parallel-NetCDF/E3SM-IO) for 16 ranks were timed only while other work kept that kind of
machine busy (load average 30 to 85), so their shares are rough and may be lower on a quiet one. Each cell has two runs.

| Case | MB a step | C++ | C | Fortran | Python |
|---|--:|--:|--:|--:|--:|
| Atmosphere, 387 arrays | 16.8 | 78, 87% | 92, 100% | 94, 95% | 82, 85% |
| Ocean, 41 arrays | 9.0 | 110, 93% | 93, 94% | 90, 83% | 95, 84% |
| Land, 546 arrays | 37.5 | 80, 90% | 94, 67% | 77, 90% | 91, 98% |

Those lists have the horizontal points. With each map as one flat list, the shares ranged from 52 to 109%.

With `sluice bench bench/workloads/mesh-9600.json`, 9,600 ranks own 3.7 million cells at random. On the quiet machine the first step, of
1.4 GB, is put, checked for overlap, planned and read by 32 ranks in 4.6 to 5.2 s. In blocks it takes 3.9 s.

## ADIOS2

Four writers put slabs of rows, and two readers get columns, with `QueueLimit` 2 and `DeferredPuts=Borrow`. Five nodes ran on the same 32-core virtual machine,
which was shared, at a load of 60. The times are for one step, as the median of three alternating runs. SST used TCP.

```sh
cmake --build build/adios2 --target adios2_program
mpiexec -n 4 build/adios2/adios2_program X.xml time-write t 32 12 : -n 2 build/adios2/adios2_program X.xml time-read t 32 12
```

| A step of | SST, ms | Sluice, ms |
|---|---|---|
| 128 MiB | 180 | 67 |
| 4 MiB | 5.7 | 9.0 |
