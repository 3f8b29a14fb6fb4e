# Strips: cheaper columns, and better packing

**Problem.** A column of a packed step cost the nodes 3.6 to 4.6 times the CPU of a raw one, since every block of 64 KiB has some of it. And where two levels of a tile
do not fit in a block, the codec cannot predict from the level above. A trial that cut such tiles into bricks packed 7% better.

**Choice.** One change serves both. A fragment's rows are cut into strips of columns, and each strip is a block. A node unpacks only the strips that a read may touch.
Fragments, parity and the ledger are as before, and [the directory](../docs/formats.md#a-packed-fragment) has a second format. One with no strips is written in the first.

## Options

| Option | Verdict |
|---|---|
| Bricks as boxes of the put's layout | Not built. Each is a box in the ledger and in every reader's plan. It alone would help tiles whose level exceeds a fragment |
| Decode a block only in part | Not built. Residuals are summed along each row, and their bits are in one stack |
| Keep unpacked blocks on the node | Not built. It spends the memory that packing saved, and helps only a second reader |
| **Strips within a fragment** | Chosen |

These are whole fields that NumPy cut into strips, packed by `pack_blocks`:

| Ratio, by strips | 1 | 2 | 3 | 4 | 5 | 8 |
|---|--:|--:|--:|--:|--:|--:|
| MITgcm with land, tiles of 95 x 127 | 2.563 | 2.687 | 2.720 | 2.734 | 2.747 | 2.758 |
| Its tiles of 48 x 64, whose levels already fit | 1.955 | 1.977 | | 1.982 | | |
| MITgcm, float64 | 2.139 | | | | 2.190 | |
| FESOM by level, rows of 3,140 | 1.885 | | | | 2.022 | |
| POP's temperature, one level | 2.504 | | | | 2.490 | |
| CCM's temperature; its wind | 2.255; 1.633 | | | | 2.208; 1.575 | |

So the atmosphere loses 2 to 4%, probably at the strips' edges. A band has the fewest strips that fit in blocks, and none is under 24 elements wide.
A fragment of 256 KiB thus has four or five, or two for each half if its rows have 48 to 71 elements. Shorter rows, and arrays of up to 64 KiB, have none, and their columns cost what they did.

## What it gains and costs

[columns.py](trials/packing/columns.py) reads 80 fields of 50 x 95 x 127 from ten nodes. These are milliseconds of CPU, each the median of nine reads, in two alternating runs on a busy EPYC.

| | Raw | Blocks | Strips | Over raw, before | After |
|---|---|---|---|---|---|
| Stored, MB | 217.9 | 89.3 | 84.3 | | |
| The nodes, for a column: `[:, :, 30]` | 16.5 to 17.8 | 75.3, 73.2 | 24.7, 22.8 | 4.3, 4.5 | **1.39, 1.30** |
| For a profile: `[:, 40, 30]` | 3.6 to 4.0 | 71.0, 68.5 | 21.6, 19.4 | 18, 19 | 5.4, 5.1 |
| For a section: `[:, 40]` | 4.9 to 5.4 | 70.1, 73.2 | 90.5, 81.3 | 14, 14 | 18, 16 |
| For a level: `[7]` | 1.8 to 2.0 | 5.6, 5.4 | 12.9, 11.1 | 3.0, 2.8 | 6.4, 6.0 |
| The reader, for all of it | 40 to 52 | 92, 89 | 118, 90 | 1.9, 2.2 | 2.3, 2.0 |
| The writer | 55 to 87 | 173, 159 | 158, 140 | | |

On a quiet machine, one run with strips gave 1.13 for the column, 6.7 for the profile, 19 for the section and 9.1 for the level.

**A level costs twice as much as before,** since it is in every strip of its fragment, and a section a fifth more. That was accepted: the level's loss is 6 ms, and the column's gain 50.

On a quiet machine, 16 ranks put these fields over 12.5 Gbit/s in 0.223, 0.230 and 0.230 s, and noise in 0.568. That is 0.405 of it, where [earlier runs](packing.md) had 0.42 and the goal is 0.39.
The link is still the limit, and the choice of when to pack still sends some fragments raw, presumably.

Rows of 25 elements made the sum between rows slow, since each load straddled two fresh stores. It was 11% of the data threads' time. Such a row now stays in registers.
By itself that took a section from 89 to 93 ms to 81 to 91, which is within this machine's noise.

## Thin reads around a slow node

Parity covers packed bytes, so a thin read of a packed fragment whose node is shunned fetched the whole stripe. Another node of the stripe now rebuilds it once for all readers.
In [the bug's first test](bugs/thin_packed_reads_rebuild_around_slow_node.md), 1,024 readers behind 100 Mbit/s read 25 MiB while the nodes pause in turn.

| | MiB that the readers' host received |
|---|---|
| Before, until the run gave up after 40 s | 414, 390 |
| Two helpers, asked only if the rest of the stripe looks well | 87 to 144, in ten runs |
| **Three, asked regardless, and the fragment's own node again between them** | 81 to 135, in ten |

Raw values take 66 to 124. The helper's copies take up to 2 MiB, and a helper with no room refuses. So a dead node's fragments that very many different readers want at once still fall back to whole stripes.

## Trying to break it

No wrong byte was found.

| What was tried | Where it is kept |
|---|---|
| 154 drawn fields of 14 types on real nodes, with fills, NaNs, `keep_bits`, Fortran's order and index lists. Boxes at strips' edges, strides, picked columns and statistics were read before and after a node's death | `test_strips_are_read_exactly` has 14 |
| Picks and summaries from strips of all 16 types, against the raw fragment | `Strips` |
| Rows of 1 to 81 elements in all three kernels, and on aarch64. Packing in dirty memory. Six stored fragments with bands | `GoldenFragments` |
| Those unit tests, and four minutes of libFuzzer with bands in its corpus, under AddressSanitizer and UBSan | The `packed_fragment` target |
| Shared rebuilds with pauses, a second node dead or cut off, rewinds and releases, in 226 simulated runs of up to 40 seeds | `ThinReadersTest` has two seeds |
| The stores that 0.5.0 left | `tests/bugs/upgrade` |

**The bug's test on real processes failed once by chance,** unoptimised at a load of 150, with 151 MiB received when its 40 s ran out. Its rows of 64 KiB get no strips, so the nodes unpack the whole step for each
of 1,024 readers, which is 25 GiB. Optimised, that took 15 to 34 s. More patience would not make it safe: a starved helper sends its readers away after half a second, and they then fetch whole stripes, as they should.
So the test moved to the simulator, whose clock ignores the machine's. It has 256 readers and a step of 6 MiB, with the same link, pauses and 40 s. The limit is still 8 times the step, but now counts what the nodes send each other too.
In 40 seeds they sent 1.4 to 6.0 times the step, and around a dead node 1.0 to 1.6. With the helpers switched off, both tests fail: the nodes had sent 43 and 54 times the step when the first stopped, and 62 in the second.

## One large get

On a Xeon, a raw get of one put of 2 GB had taken 3.4 to 5.8 core-seconds, and the same bytes from 25 puts 2. Most was in the loop that streams a fragment to the output.
**It does not happen on an EPYC:** [large_get.py](trials/packing/large_get.py) took 0.292 and 0.295 core-seconds for 1 GB.

The likely cause is unproven. The output was a vector, which starts 16 bytes into a page, and one put's fragments all start on multiples of 4 KiB. So each load from aligned scratch had the low
address bits of the store just before it, which Intel's processors take for a conflict. Three quarters of the 25 puts start elsewhere in a page.
[streaming.cpp](trials/rooflines/streaming.cpp) would show that on a Xeon, and none was at hand. On the EPYC it gave 15.4 to 15.9 GB/s at every distance. Loading a whole line before storing it gave 16.6 to 17.8,
and would leave a quarter of such conflicts, so that was kept.
