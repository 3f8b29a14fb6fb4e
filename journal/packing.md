# Packing in the data path

A put ran at the speed of its host's link while the cores idled, so the only way to a shorter stall was to send fewer bytes. This entry is about where packing sits, and when it is used.
[The manual](../docs/precision.md#packing) has the result.

## Figures

[links.py](trials/packing/links.py) has one host put 772 MB of MITgcm's float32 fields to ten nodes, over veth and tbf, and checks every value. A lone rank puts 193 MB. Each row is one run: the median of five steps, in
milliseconds, for the slowest rank. The build was -O1 apart from the codec and checksums, on 32 cores with AVX-512 that ranks and nodes shared, and that were nearly idle otherwise.

| Ranks, link | Values, mode | Stall | First | Whole get | One column | Stored smaller by |
|---|---|---|---|---|---|---|
| 16, 12.5 Gbit/s | land, off | 568 | 579 | 504 | 60 | 1.00 |
| | land, auto | 246 | 268 | 223 | 83 | 2.33 |
| | land, one stream | 240 | 248 | 210 | 243 | 2.51 |
| | sea, auto | 334 | 354 | 353 | 150 | 1.80 |
| | noise, auto | 571 | 569 | 505 | 73 | 1.00 |
| 4, 25 Gbit/s | land, off | 293 | 296 | 277 | 52 | 1.00 |
| | land, auto | 121 | 194 | 158 | 61 | 2.42 |
| 1, uncapped | land, off | 33 | 80 | 63 | 38 | 1.00 |
| | land, auto | 31 | 72 | 59 | 33 | 1.00 |
| 4, uncapped | land, off | 46 | 135 | 89 | 43 | 1.00 |
| | land, auto | 42 | 110 | 103 | 52 | 1.06 |
| 16, uncapped | land, off | 38 | 47 | 32 | 65 | 1.00 |
| | land, auto | 44 | 56 | 40 | 70 | 1.40 |

So the stall is 0.43 of that of noise with land, and 0.58 at sea. The link is still the limit: the stored bytes need 239 and 309 ms of it. Four ranks' first step is slower, probably because a first transfer has one thread.

**The last row is a loss of 16%.** The likely cause is that the queue there is for the cores, which packing then takes from the nodes. A rank cannot tell that queue from a link's. Its own wait for a core might, and was not tried.

By arithmetic, 2 TB into 128 nodes at 100 Gbit/s takes 1.41 s raw, and 0.82 s at the ratio for open sea, if the ranks have as many links. From 32 hosts it takes four times as long.

## The layout

| | Each fragment packed alone (chosen) | One packed stream, cut evenly |
|---|---|---|
| Where a raw byte is | Arithmetic, as before | In an index, which a reader fetches first |
| Parity | As long as the stripe's longest fragment | An eighth |
| The ledger | One more byte for each data fragment | Fewer fragments than before |
| A thin get | The node unpacks and gathers | Blocks straddle nodes, so the reader fetches them all |

The stream was built on top of raw puts with the same codec, as `Stream` in links.py and [stream.cpp](trials/packing/stream.cpp). It stalls 2% less and stores 7% less. Some of that is because it always packs:
with `SLUICE_PACKING=on` the chosen layout stored 2.43 times less. But its get of one column costs as much as the whole array, three times the other's, and readers that cut across the producers' tiles are the main job.
It also cannot decide fragment by fragment, or divide a put among threads before it is packed.

A fragment's length is kept in 256ths of its span, which wastes 0.2% of the span. None is under 4 KiB, since a store's index is sized for that.

## When to pack

| Option | Verdict |
|---|---|
| Always | Not measured on fast links. Packing costs a rank about as much again as sending, and readers too |
| By the card's speed | Not built. The nodes' links may be the narrow ones, and virtual cards report anything |
| By a measured rate | Not built. A rank that packs measures itself and not the link, so it would have to go back to raw to find out |
| By the queue (chosen) | It needs no rate, works within the first put, and gives a mixture where neither extreme is best |

The first version took flow control's own figure for the queue. On a simulated slow link a first put then stored 0.80 of its raw size, where under 0.35 was possible. That figure leaves out up to five times the quickest round trip, which on a new connection
is itself measured in the queue. The choice now takes all the time beyond the quickest trip.

It also began with thresholds of 1 and 2.5 ms, averaged over 8 answers. With 65 runnable processes on the 32 cores that packed 1.96 times and stalled 305 ms, where packing everything gave 2.43 and 277. They are now 0.6 and 1.6 ms, over 16.
That case was not measured again, and the change may be part of the loss above.

Ranks used to take turns at the host's budget. A rank that packs cannot fill the link alone, so the last in line would leave it half empty. Such ranks now take even shares. That was there from the start, so its own gain is not known.

A backlog packs on any link, because steps stay as they were put. If a share s of memory is filled raw and the rest at 2.2, it holds s + 2.2 (1 - s) times as much. To reach 1.9, packing must begin before a quarter is full. It begins at an eighth.

## Safety

- The codec reads a copy of the fragment. From the caller's memory, a value that changed meanwhile could make an acknowledged block that fails its own checksum.
- A put's digest stays that of its raw bytes, so a repeat may be packed differently.
- A fragment that is sent again is packed again, as its length in the placement says, and must have the same checksums.
- The producer does not unpack what it has packed. That would catch a codec's bug before the acknowledgement, and not at the get, for nearly twice the time.
- An export holds unpacked values, and may be twice what the cluster holds raw. So imports always pack, and judge what will fit by the steps that they have put. They [may pack less](bugs/import_packs_less.md) than the ranks did.
- Each of a node's threads kept 264 KiB to unpack in, so 64 of them took a node of 64 MiB to 67. They now share twelve such areas, and it reaches 54. Each thread keeps to one, so that
  the usual eight share none. Fewer threads would have changed what `--threads` does, and a smaller arena what an existing node holds.
- Under libFuzzer, with the address and undefined-behaviour sanitizers, 1.3 million blocks and 4.2 million fragments found nothing. Nor did 510,000 round trips of real and disturbed fields through kernels chosen at random.
  Clang shifts by way of floats in the kernel for processors without AVX2, which raised SIGFPE in a program that traps every such exception. GCC's build raised none.

## The benchmark's values

Its ramps did not pack at all as floats. A wave with 18 bits of noise packed 2.23 times with land and 1.57 without under the first prototype of the codec, which gave 2.27 and 1.63 for real fields. In 8 bytes, 46 bits
gave 1.93 and 1.32, against 1.92 and 1.32. Making and checking them runs at 20 to 26 GB/s out of cache, as ramps nearly do, and at a quarter to a third of the ramps' speed within it.

## Against 0.3.0, on a quiet machine

Release builds of f2b4145b and 3dc909a9 took turns on 32 AMD EPYC cores that ran nothing else, after one round each to warm up. Every run is here, and every value was checked.
In the first table, 16 ranks of one host put 772 MB of MITgcm's float32 fields to ten nodes over 12.5 Gbit/s. Each figure is the median of three steps.

| Stall, s | With land | Open sea |
|---|---|---|
| 0.3.0, fields | 0.569, 0.566, 0.566 | 0.567, 0.564, 0.564 |
| Noise | 0.568, 0.567, 0.569 | 0.564, 0.562, 0.563 |
| Fields | 0.251, 0.250, 0.252 | 0.320, 0.319, 0.321 |
| Fields at 12 bits | 0.159, 0.123, 0.145 | 0.162, 0.159, 0.152 |

So fields stall for 0.44 of the time of noise with land, and 0.57 at sea. At 12 bits that is 0.25 and 0.28. The aim with land was 0.24. Those runs vary as no others do, so the link is probably no longer their limit; that was not profiled.

On loopback, with `--values ramps`:

| GB/s | 0.3.0 | Now |
|---|---|---|
| `tidewater-one-machine` | 3.14, 3.71, 3.94 | 3.04, 3.80, 3.59 |
| `bulk` | 7.98, 9.33, 9.07 | 8.40, 9.47, 9.69 |
| `many` | 5.28, 6.93, 6.74 | 6.06, 6.88, 7.16 |
| `tiny`, in steps a second | 157, 147, 193, 190, 208, 204 | 166, 168, 193, 194, 191, 188 |

The host was busy during each first round. The medians differ by -3.2%, +4.4%, +2.1% and -1.1%, all well inside the spread, so a cost of 3% is neither shown nor ruled out.

## The other goals

[The missed goals](missed-goals.md) has later figures for these, with their rooflines.

These are three runs of [links.py](trials/packing/links.py) with a release build, on another machine of 32 EPYC cores that ran nothing else. Its host was busy in the first run. Times are milliseconds.
It is slower than the machine of the first table: 16 uncapped ranks took 60 where they had taken 38. The variants are in [choice-switches.patch](alternatives/packing/choice-switches.patch).

### The first step, with 4 ranks on 25 Gbit/s: missed

| | First | Median of the rest |
|---|---|---|
| A first put has one thread | 303, 278, 291 | 133, 140, 161 |
| **It takes more on its way** | 206, 203, 203 | 178, 127, 129 |
| With [a buffer](early-puts.md), until the arrays are free | 90, 103, 99 | 86, 94, 93 |

A put on one thread now looks every 10 ms at how much of its time so far it has been running. Above 60%, it hands the stripes that it has not begun to other threads. That takes 30% off the first step, which is still 1.6 times the rest. The aim was 1.3,
and the link allows 115 ms. I infer that the rest goes to new connections, and to fragments that each thread sends raw before it has seen the queue. Four threads from the start were not tried, since ranks that only wait for their link would make four times the connections.

### 16 ranks, uncapped: missed

| | Stall | Stored smaller by |
|---|---|---|
| Never packing, which is the limit | 62, 57, 60 | 1 |
| **As it is** | 69, 63, 64 | 1.4 |
| Always | 79, 70, 72 | 2.43 |
| Thresholds of 1.5 and 3 ms | 82, 59, 63 | 1.2 to 1.3 |
| The queue, less three of the thread's mean waits for a core | 84, 57, 59 | 1.2 to 1.3 |

The loss is 7 to 11% here, against an aim of 3. Both variants were better in two runs and worse in one, and neither cost anything on 12.5 Gbit/s. But on a machine with over 100 runnable processes, in one run at 5 Gbit/s,
they stalled for 640 and 645 ms against 592. So neither was taken. The last is the one to measure again.

### 12 bits: met, narrowly

With land, 16 ranks stalled for 0.130, 0.128 and 0.131 s, which is 0.225 of noise against the aim of 0.24. Nothing was changed for it, and the earlier 0.25 came from runs that varied by a quarter.
With `SLUICE_PACKING=on` links.py gave 121 ms against 135, and stored 5.27 times less against 4.65. The link allows 106. So the choice still sends some fragments raw, and each takes as long as five packed ones.

### float64, with 16 ranks on 12.5 Gbit/s

| | Stall | Over noise | First | Stored smaller by |
|---|---|---|---|---|
| With land | 287, 279, 278 | 0.48 | 301, 296, 306 | 2.07 |
| Open sea | 391, 392, 390 | 0.68 | 410, 404, 403 | 1.50 |

That is one field, the temperature. The link allows 269 and 371 ms.

### One whole node: missed

16 ranks put to one node of eight data threads, with its ledger and no parity, uncapped.

| | Stall | GB/s of fields | Core-seconds for a GB: ranks; nodes |
|---|---|---|---|
| Raw | 95, 78, 92 | 8.4 | 0.75; 0.59 |
| With land | 68, 63, 66 | 11.7 | 1.52; 0.37 |
| With land, always packed | 73, 65, 69 | 11.2 | 1.72; 0.31 |
| Open sea | 87, 61, 75 | 10.3 | 1.85; 0.40 |

The aim was 15 GB/s. The ranks' figure is the slowest rank's. At 0.37 the node's eight threads would take 21 GB/s, but ranks and node share these 32 cores, which together allow 17. It needs separate machines to settle.

### A node's cost for noise: missed

Ten nodes, with their ledgers, took 1.01, 0.84 and 0.86 core-seconds for each GB that was put over veth, and those of 0.3.0 took 1.09, 0.79 and 0.88. The aim was a third less than 0.3.0, and nothing new was tried.
A byte is copied out of the socket, checksummed, and streamed to the arena. Receiving straight into the arena [was no better](memory-traffic.md), and the check is what makes lending safe.
One node that is kept busy takes 0.59, so I infer that waking threads is much of the rest.

### 128 ranks, uncapped: unsettled

With 4 MiB of noise each, they stalled for 70, 60 and 63 ms, which is 0.73 of the bare step, against an aim of 1.1. But the bare step is slow on this machine: 0.3.0, with its ramps, had 0.59, and stalled for 58, 45 and 52.
**So this build was a fifth to a third slower there, in all three runs.** Longer runs showed 9%, which [is mended](two-slowdowns.md). The values differ, and a new rank may try to pack a quarter of its first hundred fragments, which is all of so short a run.
With 16 ranks of 48 MB and the same noise, the two took 70, 58, 74 and 79, 58, 61.

## The stall with early puts, several cards and fewer hops in place

The same trial of real fields on a capped link, with release builds of f2b4145 and f6740b7a in turn, three times each, on a quiet 32-core AMD EPYC. In every run, 0.3.0 took 0.565 to 0.569 s for noise and for fields alike.

| Put | With land, s | Over noise | In open sea, s | Over noise |
|---|---|--:|---|--:|
| Noise | 0.568, 0.569, 0.571 | 1 | 0.564, 0.565, 0.567 | 1 |
| Fields | 0.240, 0.242, 0.239 | 0.42 | 0.307, 0.311, 0.311 | 0.55 |
| At 12 bits | 0.130, 0.132, 0.126 | 0.23 | 0.147, 0.150, 0.156 | 0.27 |
| Until the arrays are free | 0.052, 0.053, 0.056 | 0.09 | 0.061, 0.061, 0.068 | 0.11 |
