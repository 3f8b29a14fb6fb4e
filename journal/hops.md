# The hops of a hand-off

**Problem.** Two coupled models wait for each other, and one way took 22 messages in series. The goals were 8 hops, and an exchange 3 times as fast as 0.3.0's for one pair of ranks, or 2.5 times for 256.

**Result.** A parcel takes 8 hops if its release is not awaited, and 14 if it is. Every goal for time was missed: the exchange is about 1.2 times as fast at best with a blocking release.
My wrong guess was that time would follow the hops.

## Counting

`hops_test.cpp` gives every simulated link the same delay. It confirmed 22 hops, or 20 for a parcel: 1 to the gateway, 4 to declare, 2 to store, 4 to commit, 1 to the reader, 2 to get and 6 to release.
The count is the same while every disk refuses writes, so a hand-off awaits no sync.

## Each cut

Each row includes those above it. Hops are for a parcel, with a blocking release and without. Times are of an exchange by one pair, in µs, likewise: medians of nine runs and of three.
They are from one release build with [switches](alternatives/latency/hop-switches.patch), whose script ran alternately with 0.3.0's on a quiet virtual machine with 32 AMD EPYC cores.
Runs of one variant spread by 10 to 30%, so a single row's gain in time is within the noise. Real clients may also draw the leader as their gateway, which the count excludes.

| | Hops, 3 nodes | Time | Hops, 10 nodes | Time |
|---|--:|--:|--:|--:|
| Release 0.3.0 | | 1,494; 1,266 | | 2,049; 1,879 |
| No cut | 20; 14 | 1,621; 1,537 | 20; 14 | 1,924; 1,717 |
| Of three voters, a follower applies on receipt | 14; 10 | 1,529; 1,383 | 20; 14 | |
| Bytes come with the open | 12; 8 | 1,384; 1,281 | 18.5; 12 | 1,751; 1,350 |
| Parcels are stored during the declaration | 10; 6 | | 16; 10 | 1,643; 1,428 |
| Early pins | 10; 6 | 1,271; 1,182 | 14; 8 | 1,658; 1,274 |
| Not kept: clients poll before they sleep | | 1,222; 1,092 | | 1,566; 1,164 |
| Not kept: data threads poll too | | 1,216; 948 | | |

**Applying on receipt.** An entry of the leader's term that two of three voters have saved is committed. So that leader now saves before it sends. A follower does not use the rule while the membership is changing.
It can be ahead of the leader's hashes, so it keeps its last eight to compare. With five voters, sending each vote to the gateways would save one hop a round for many more messages, and was not built.

**Bytes with the open.** A gateway that fetched them would save no hop, so it must hold them. A pin names its gateway, and one copy of a parcel goes there. The reader verifies the checksums, and reads in the usual way if they fail.
At first the pin alone chose the node. That gave 10 hops, not 8, because in a quick exchange the pin comes after the parcel is stored. Now the acknowledgement tells the writer, which names that node with its next parcel.

**Room ahead.** Declaring the next step early would show: `Next` would wait for it, it would time out, and another declaration would conflict. So the gateway guesses only the generation, and sends the commit behind the declaration.

- The ledger already refused a commit with the wrong generation, or to a step without room. It now also checks such a commit's declaration, and that the stream's use is on disk.
- Fragments whose declaration never came would stay for ever. A node that holds some fences the generation, which is then never dealt. Dropping them after a timeout would race with a late commit.
- A wrong guess leaves a parcel under another stream's step, until that drops its strays. It is not fenced, since many fences restart that step's puts. A gateway that guesses wrongly guesses more rarely.
- Such parcels have no reservation for a round of the log, so they are limited to steps of 128 KiB and clusters with 2 MiB to spare.

**Early pins.** With the commit so close behind the declaration, the reader's pin became the longer chain. An open now leaves its pin with the stream, and `Next` guesses the step by the last stride. It shows no clear gain in time on loopback.

**The release stays blocking.** Returning before the ledger has it would hide `rewound` and `conflict`, and a released step could come back after a fault. `StartRelease` already leaves at once and overlaps the next call.

**Polling** gained 4 to 20%, much of it within the noise, and would spend the model's cores.

## Trying to break the cuts

The simulator's seeds seldom reach them: its arenas are too full for a guess, and its gets change at every step. With `--small-steps`, 5,200 seeds made about 44,000 right guesses, 6,200 failed ones and 134,000 gets from enclosures, under all of its faults.
None lost a step or gave wrong bytes. Real clusters of three to five nodes handed over 68,000 checked steps through 2,600 rewinds and 173 kills, pauses and wipes. Each reader heard of each rewind once before its next step.

- **One wrong answer was found, by reading.** A guessed put's declaration was checked with its placement, which a repeat never reaches. So a gateway that was behind could have the same bytes accepted under another declaration. The check now comes first.
- **The rule for applying on receipt had no test.** With its four conditions removed, the 60 usual storms of `consensus_test` still passed. Each condition now has a scripted test.
- **One seed stalled, and not from the cuts.** In a full ledger of 64 KiB, a simulated subscriber asked for more ranks, was told to release some steps, and only asked again.
- **A wrong guess of `Next` can outlive its gateway,** as far as the code shows. If the reader lives on, and pins nothing else early, that step stays pinned until the reader releases it. That costs only memory.

## The goals

Medians of three rounds of the same measurement. `tiny` and `many` ran with the options of `bench/compare.py`, and Valkey with its better number of shards, 16.

| | Measured | Ratio | Goal |
|---|---|---|---|
| One pair against 0.3.0, on 3 nodes; on 10 | As above | 1.18; 1.24 | 3 |
| 256 pairs, likewise | 21.7 ms against 20.9; 16.9 against 19.7 | 0.96; 1.17 | 2.5 |
| `tiny` against Valkey with a replica; SST | 240 steps a second against 191; 141 | 1.26; 1.70 | 2; 3 |
| `many`, likewise | 26.2 against 12.6; 25.2 | 2.08; 1.04 | 2.2; 1.3 |
| `tidewater-one-machine` over `bulk`, with noise | 3.81 GB/s over 9.28 | 41% | 65% |

The slowest of 40 exchanges by 256 pairs on ten nodes fell from 79 ms to 21.
**`tiny` is slower than in 0.3.0,** which gave 260 (246 to 268). Without these cuts it gave 226, and with them 240 (226 to 250). The cause was [a second reply to each put](two-slowdowns.md), which is mended.

## Rooflines of the misses

- **One pair.** Pushing through two nodes with no ledger took 0.06 ms for four hops, on another machine. At that rate the 20 hops left on three nodes would take 0.3 ms, and they take 1.27.
  The 20 that went were worth 18 µs each. So most of the time is in waking threads and in each call's work, but I did not trace how it divides.
- **256 pairs.** An exchange is 1,536 calls, and every node applies as many commands. On three nodes 21.7 ms is 42 µs for each of a gateway's 512 calls, and the goal allows 16. The profile is flat, with 59% in the kernel, polling included.
  The bare push took 5.3 ms. Sharing one connection among a host's ranks would cut the calls, and was not tried.
- **`tiny`** has 256 ranks and a queue limit, so its parcels are never stored ahead. [Earlier trials](small-steps.md) bounded all such tricks together at about 20%.
- **`many` and `tidewater-one-machine`** have no parcels, and steps of 40 ms or more, so hops cannot matter. `bulk`'s 9.28 GB/s would be 35 steps of `many` a second, and its goal needs 33. No design was tried for either.
