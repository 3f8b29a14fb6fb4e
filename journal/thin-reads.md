# Thin reads, and statistics without the values

## The problem

`t[:, ::8, ::8]` moved 64 times what it returned, and two stations of a lazy dataset moved the whole array. A model found both by counting the nodes' `sent_bytes`. To learn a maximum, a monitor had to read every value,
and an ADIOS2 reader of a native step did so in each `BeginStep`.

The nodes could already gather any pattern of bytes. Three things above them were missing or wrong.

| Layer | Fault | Now |
|---|---|---|
| Pieces | They could not skip indices, so Python read the enclosing box through scratch memory | `Piece::every`. That Python code is gone |
| xarray | The backend offered only slices, so xarray read from the first station to the last | It takes outer and vectorized indexers itself |
| The read plan | It gathered only to spare half of the blocks or 8 KiB, never within one block, and never if the request passed 64 KiB | It gathers to spare a sixth, and halves a read until its request fits |

## Strides

| Option | Trouble |
|---|---|
| One piece for each element or row | A million pieces, each with its own match and request |
| An index list for each strided axis | 8 bytes of memory and 1 of request for each index, which is a quarter of a float32 on a mesh |
| **A step in `geometry::Choice`** | Chosen. A request stays a few dozen bytes, and the planner for index lists already deals with holes, conversion and meshes |

A lazy dataset turns slices into arrays of indices, also for a mere transpose. One list of all its points would have taken some 50 bytes for each element. So `Points` undoes the broadcasting, joins only the axes that vary together into one list,
and makes slices of the rest. NumPy's advanced indexing came with that.

**A wrong guess:** I first split every request that was too long. `RoundTrip.ManyTinyPartsShareFewRequests` showed that 100,000 pieces of one byte then take 699 kB to ask for. A read now fetches its blocks if its request might be longer than those.

A list's bounds may cover all of a step's puts, whose placements the plan then carries. So a list with under a quarter as many points as there are ranks in its bounds asks for each point instead. That was reasoned, and is tested, but not timed at scale.

## Statistics: on the nodes, or in the commit

| | In the commit | **On the nodes, when asked** |
|---|---|---|
| The producer | One more pass over each put. This kernel runs at 11 GB/s from cache and 7 from memory, so a tile of 500 MB costs 45 to 70 ms of a core that also checksums and packs | Nothing |
| The ledger | 32 bytes for each array of each put: 52 MB of log for 4,096 ranks and 400 arrays, to every node | Nothing |
| Asking | Free | A pass on the nodes, and 48 bytes for each fragment. From flash, the device is read |
| A box of an array | No | Yes |
| Steps of earlier releases | No | Yes. A step of 0.3.0 gave NumPy's figures after an upgrade in place |

The first column is arithmetic from the kernel's measured rate: it was not built, since its log alone rules it out. Its one gain, a free answer, could be had by keeping answers on the nodes. That was not built either.

The nodes' data threads do the work, so asking is not free for a producer that puts at the same moment. In four runs on loopback, on a busy machine, the median put of 16 MiB took 9.5 to 13.3 ms alone.
It took 13.6 to 14.0 ms beside a client that asked for statistics without a pause, and 14.4 to 16.5 ms beside one that read the values. A thread of lower priority was not tried.

A summary is a mode of the existing selection, so it shares the checks, joint requests, flash, stand-ins and retries. Three details were hard:

- Arrays lie end to end in a put, so an element can span two nodes. Each sends its share of the bytes, and the client joins them.
- Replies come in any order. The client adds them in fixed point, over the whole range of a double, so the mean does not depend on that.
- A client that rebuilds a fragment runs the node's own code on it. A model may trap NaN or flush to zero, so that code sets its own floating-point environment.

| The kernel, on one core | float32 from cache, GB/s | From memory |
|---|---|---|
| SSE2 | 4.7 | 3.1 |
| AVX2, chosen at run time | 10.6 | 7.1 |

GCC would not vectorise the loop for single bytes, which ran at 0.7 GB/s, so those are widened to 16 bits first.

A fill value of 0 is not left out, as in `to_xarray`. ADIOS2's `Min` and `Max` count any fill value that was put, as they do for its own writers, so `Region` has `skips_marks`.

## What it moves

[The manual](../docs/thin-reads.md#what-a-thin-read-moves) has the figures of `bench/thin_reads.py`. The nodes send 1.00 to 1.01 times what is returned, and 1.16 times for two stations.
**Counting requests and packet headers too, 1.25 times is missed for the sparsest reads:** 1.42 for 10,000 stations, whose list goes to each fragment again, and 1.65 to 1.77 for every 64th point, which takes 64 bytes from each fragment.
Two stations cost 4.5 kB in all. Sending a list once for each node would mend the first.

From parity, a thin read fetches whole ranges of blocks. For raw fragments it could ask the rest of the stripe for the same pattern. That was not built, since it matters only until the repair ends.
