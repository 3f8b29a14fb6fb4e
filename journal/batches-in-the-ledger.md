# Batches in the ledger

**Choice.** A batch is one command and one placement, and each of its puts is judged by the rules for a lone put. Neighbouring puts of
one array each form a *series*: one record and one layout, with 8 bytes for each put.

## The problem

Models put hundreds of variables, a call each. With 32 ranks, 300 variables of 160 bytes and 16 nodes, started puts cost the nodes 52 to 85 times
the CPU of one call. Each put had its own mirror, its own command and its own record on every node. At 24,576 ranks that is 7.4 million
records a step, which nodes of 2 GiB refuse as `too_large`.

Which puts leave together depends on timing. So a restarted rank batches them otherwise, and each repeat must still get the answer that it would get alone.

## Options

| Option | Verdict |
|---|---|
| The batch is one put of all its pieces | It costs what one call does. But a repeat that is cut elsewhere overlaps it, and is refused. Not built |
| Puts share a placement, and each keeps its own record and layout | Built, and it is what puts that form no series use. It saves the stores' work, but under a third of the ledger's memory |
| A series, with a digest for each put (chosen) | See the figures |
| One sum of the digests for a series | No memory for a put. But a lone repeat could not be judged until all the others had come. Not built |
| The digests in the stripes, as the tables of index lists are | The same saving. But a freed step has no stripes, so its repeats would depend on batching. Not built |
| Digests of 4 bytes | Half the memory. One changed put in four billion would pass as a repeat, and a step has millions. Not built |

Puts of one array each, sorted by array and laid back to back, are byte for byte one put of all their pieces. So a series needs no new kind of layout.
The tiling, the check for overlaps and the plans see one ordinary put, and steps share its layout as they share any other.

## Judging a series

It is first tried whole. If that fails, its puts may differ in their outcomes, so it is halved, down to single puts. A part that repeats a stretch of a stored
series is found by the place of its first box, and compared in one go. So a repeat that is cut elsewhere takes a few tries for each cut, and what it adds stays compact.

A placement is recorded by one command only. A batch that adds nothing is fenced, and a copy of one that was partly accepted can only find repeats.
Otherwise a put that was refused could take effect later. So a batch has no second round: the put that needs its lists checked goes again alone, once for each new cut.

A cut's name is the sum of its puts' layouts, and must not depend on batching, or readers would fetch the lists anew in each step. Hashing every put of
a series would add work for each put, so that is left until the step has lists.

The catalog of a step with batches has format 5: format 4, and then the batches. Other steps keep format 4, whose bytes must not change.

## Figures

One replica, optimised, applying the log of one step of 300 variables. The machine was busy, and times vary by half between runs. *Counted* is what the
budget charges, with five encoded copies. Started puts leave in three batches that are cut at random. The figures are a second step's, and those in brackets the first's.

| 24,576 ranks | CPU, ms | Log, MB | Heap, MB | Counted, MB | A repeat, ms | A plan over 16 ranks |
|---|---|---|---|---|---|---|
| One call | 29 (69) | 2.5 | 1.3 (4.2) | 6 (12) | 19 | 16 matches, 0.02 ms |
| A lone put for each | 11,000 (21,900) | 743 | 454 (1,315) | 1,969 (3,333) | 6,550 | 4,800 matches, 3.1 ms |
| One batch | 113 (258) | 63 | 62 (68) | 365 (376) | 241 | 32 matches, 0.03 ms |
| Started | 632 (494) | 68 | 78 (78) | 397 (398) | 1,830 | 64 matches, 0.05 ms |

| 32 ranks | CPU, ms | Counted, MB |
|---|---|---|
| One call | 0.17 | 0.01 |
| A lone put for each | 13.9 | 2.57 |
| One batch, with no series | 5.9 | 1.84 |
| One batch | 0.29 | 0.48 |
| Started | 0.92 | 0.52 |

The digests are 59 MB of the 62, so that is the floor of this design. With nodes of 2 GiB, two such steps fit the ledger and a third waits.
Batches that are cut anew in each step share no layouts, which costs 15 MB and most of their extra time. Keeping the layouts apart from the cuts would need a new
kind of tiling, for 8% of what is counted, so it was not built.

With arrays of two shapes in random order and 2,048 ranks, one call takes 3 ms, one batch 27 and started puts 69, since each series' layout is sent and opened.

On real nodes, in six runs of `bench/calls.py` on the same busy machine, drafts cost the nodes 1.6 to 2.0 times the CPU of one call, and started puts 2.0 to 2.6 times.
So started puts miss the goal of 2.
A profile gave the ledger's rules about 15 ms of the 105 that started puts add to a step. The rest was messages and polling, which go by the number of batches.

## Wrong guesses

`Batches.GiveEachPutTheOutcomeThatItHasAlone` gives the same calls to two ledgers, and compares outcomes, runs, cuts and the bytes that plans name.
It has also passed 10,000 seeds, apart from two in which the gateway was the first to refuse a put of another rank's box.

- *A try that fails changes nothing.* A put takes the step over for its run before its boxes are checked. So a series that was all repeats, but spanned two stored
  ones, took the step from a run that might yet finish it. The test found that. A series now does so only once it is added.
- *Only the ledger judges.* The gateway lets another run's put pass if it knows the layout, and it did not know those inside a series. It would have refused a
  restarted rank's repeats. It now searches the rank's series, but only for a put that it would hold up.
- *Puts that follow a refused one should be judged too.* A rerun with other values then made 600 tries for each rank, each over the whole stored series, and clients
  sent those puts again alone anyway. A rank's later puts are now held back.

- *A repeat's bytes can stay in the stripes.* A restarted rank's batch holds repeats and new puts, and kept all its bytes, which nobody had reserved. A step of
  3.5 MiB took 9.6 to 12.3 MiB under a cap of 6 after two restarts, and 4.7 now. A batch with any put whose place is taken now only finds its repeats, and the rest
  leave again together. Repeats may pass the puts that are left out, since the order of repeats is free. Sending the rest alone would have mirrored them.
  Asking first would cost every batch a round trip, or the gateway a search of the step.

## Trials on real nodes

Random models of up to 40 arrays mixed boxes, levels, holes, index lists and fields that pack, in drafts and in started and blocking puts. They met restarts, new runs,
rival values and rewinds in mid-step, and were read whole, thinly, by lists and as statistics. 73 of them ran through 19 kills and reboots, mostly of the leader, and
were read again without a node and from an export. No answer was wrong. The history check's `piecewise` streams make such puts too.

## What stays costly

- Puts of several arrays form no series, and nor do started ones against index lists. ([A draft's do](bundles.md).) Each is counted at about 190 bytes a step, and has its own layout.
- The bytes of a put that was cancelled, or that found no room in the ledger, stay in its batch's stripes until the step is freed.
- A batch takes the room of one put of its size, so drafts fit the price of a step. Small blocking puts are still mirrored one by one, and
  [can pass a quota](bugs/tiny_puts_pass_quota.md) unless `puts_per_rank` is declared.
