# Index lists

**Problem.** A rank of an unstructured model owns thousands of short runs of cells. As boxes, every node stored and
indexed every run of every array. `mesh` did not start on its 512 MiB nodes, and a field of 655 kB that 16 ranks own at
random overflowed a 1 GiB node's ledger.

**Choice.** A piece may have an index list for one axis. The put stores its elements in ascending order of index, followed
by a table of its lists. The ledger holds the table's digest. The put that first completes a decomposition checks it, a
reader plans each selection once, and a get asks each node for many fragments in one request.

In a step of many ranks, clients no longer read all the tables as this page says: see [the directory](directory-of-lists.md).

Unless it says otherwise, a figure is from a quiet 32-core AMD EPYC virtual machine, on loopback, with every value checked.
"Of blocks" is the rate over that of the same bytes from the same ranks, put as one box each.

## What models have

| Source | What it takes | What followed from it |
|---|---|---|
| SCORPIO's `PIOc_InitDecomp` | One flat offset, from 1, for each element in a rank's memory. 0 is not transferred | A list may stand for all axes, and may skip entries. Fortran takes such a map unchanged |
| XIOS's domains | `i_index` for the horizontal points, and `data_i_index` for which of them the memory holds. Levels are a separate axis | A list is for some axes, so one serves 2-d and 3-d fields at a 72nd of the size |
| E3SM-IO's maps for 16 ranks | Atmosphere: levels slow, single columns 64 apart. Ocean: levels fast, unsorted. Land: 5,663 of 96 x 144 points | Any axis; lists over two axes; holes that are as scattered as the data |

I assumed that every E3SM map repeats one list for each level, in order. The atmosphere's does not: its memory is in chunks
of columns, each with all its levels. So the benchmark times each map both ways, as one list of points and flat as it is.

## Where the list lives

| Option | Verdict |
|---|---|
| In the ledger, packed | Not built. 3.7 million cells are still megabytes on every node, through the log |
| An object of its own, which steps refer to | Not built. It needs its own lifetime, repair, spill, rewind and reboot rules, and a step could outlive its list |
| **In every put** | It is payload, so every promise holds with no new rule. It costs 1 to 3 bytes an index in each put, which matters only for a step of one 2-d field |

The ledger cannot see overlap in payload. The rank whose commit would complete an unseen set of layouts is sent back to read all
the tables, sort the indices once for each decomposition, and commit again. The price is that an overlap is reported to the last
rank, not to the one at fault. The table holds the rank, so the message still names both.

The simulator found what I had missed: past the parity, that last put failed with `data_lost` (12 of the first 4,600 or so seeds),
where a put of boxes succeeds and only readers hear of the loss. Now it checks the tables that are left, and says so, and the
ledger does not remember that check. A reader likewise uses the tables that are left, and turns what they do not cover into
`data_lost`, never into a fill value.

## Sorted in the put

The writer gathers through its list's permutation as it cuts fragments, so there is no second copy. A reader's band is then one run
of each array in each put. Stored in the caller's order, every request would have to carry a list.

## The reader

Arrays that are in the same entries of all tables form a family. `mesh`'s 65 arrays make three. A plan is for a family's
decomposition and one selection, and the arrays are one more axis of its patterns: in the target, that axis picks the distances
between the caller's pointers. So a get has one part for each put and family, not for each put and array.

**Shuffling.** With 4-byte elements from 16 puts, each put touches every cache line of the target. So small elements now land side by
side, put after put, and each row is then permuted in place through one row of scratch. Medians of three, steps a second, in C++:

| Case | Straight to their places ([patch](alternatives/index-lists/no-shuffle.patch)) | Shuffled | Blocks |
|---|--:|--:|--:|
| 2.6 million random cells, 10 arrays | 17.5 | **33.9** | 52.7 |
| The same, read as another random partition | 11.2 | **17.0** | 52.7 |
| 163,842 random cells, one array | 399 | 381 | 440 |
| `mesh` | 27.6 | 27.8 | 44.6 |

It doubles the rate where the target outgrows the cache, and is within the noise where it does not. A get with two pieces of one array
is not shuffled: their memory may overlap, and a row would be permuted twice. The fuzzer of tables found that lists which overlap would
land past the end of a row, so a plan checks that they fit, although no such step should open.

**Holes.** The fill value goes over the whole piece first, or is the shuffle's one extra source. No geometry of holes is needed, except
to name one in an error.

**One request for many fragments.** A reader that cuts across all puts made a request for each fragment, of a few kilobytes in `mesh` and
fewer with 9,600 ranks. They already left together, but each had its own frame, scratch, reply and bookkeeping. A selection may now go on
through further fragments. If anything is wrong with any of them, the reader asks one by one, so only single reads ever count as evidence
of loss.

| | One request a fragment | Joint |
|---|--:|--:|
| `mesh`, steps a second | 27.3, 27.6, 28.4 | 27.6, 29.1, 30.8 |
| `mesh-9600`, steps a second | 0.71, 0.8, 1.0 | 1.11, 1.18, 1.20 (blocks: 1.70) |
| `mesh`, CPU samples of 96 steps, on a busy machine | 21,702; 20,971 | 18,986; 18,733 |
| The same in blocks | 13,893; 13,680 | 12,105; 12,435 |

The same commit packs picks in one pass, which I did not time alone. With both, reading another partition went from 17 to 20 steps a second.

## What is left

Of the 6,300 samples by which `mesh` exceeds blocks, 1,750 are nodes checksumming. A reader wants 110 bytes of each 2.6 kB array, so all
24 readers touch every block. Storing bands of cells across all arrays would cut that for readers of bands, and raise it as much for
readers of one array at a time, so I did not build it. The rest is one more copy on each of the three hops, since the writer gathers, the
node gathers, and the reader permutes. Blocks are lent to the kernel on the first two.

A reader whose own random list meets the writers' random lists reaches only 40% of blocks. Each request carries about a byte for each
4-byte element that it wants, which the node unpacks, and the reader's permutation is random over the whole row. Keeping selections at the
nodes would remove the first cost. It was not tried.

Steps that are admitted before a stream's first listed put have no room set aside for tables. From that put on, the ledger scales its table
by ranks and by bytes, and takes the smaller, since an unusual first rank misleads one of them upwards. This came from reasoning about a late
rank, not from a failing seed.
