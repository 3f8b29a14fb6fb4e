# Bundles, and adds that share a table

## The problem

[Batches](batched-puts.md) made 300 small puts one message. But each put still had its own operation, coroutine, layout and contents in the client, which the batch then condensed again.
On a quiet machine started puts stalled 3.0 times as long as one call, and a draft 1.8 times, against goals of 2 and 1.2. The extra stall was about 2.2 times a rank's extra CPU in
both, and the profile was flat. So no single function could be mended: the work for each put had to go.

## Bundles

A put is *plain* if it is one box of an ordinary array, stored as it is given. Its bytes are appended to a bundle, with a short note, and nothing else is made for it. The bundle stands
in the writer's line as one call, and becomes a series directly. As with a batch, **it is only ever good news.** If any of its puts is refused or cancelled, all are made anew, one by one, in the bundle's place. So no rule is written twice.

| Case | What happens | Why |
|---|---|---|
| Started puts | Those that linger together, with one step and timeout, are one bundle. Each has only its result | The driver already holds them back, under its lock |
| The bundle's timeout | It is that of its puts, which then fail with it | The first plan was a short patience, and then to part them. But a gateway makes room for a put that is about to time out, by skipping steps |
| A lone started put | It is parted at once | It may go as a parcel |
| Fields level by level | The first levels of all arrays form a series, then the second | Each level was a record of its own |

In Python, each started put made four objects that the garbage collector tracks, and it now makes one. A plain NumPy array is claimed with no memoryview, and a put that was waited for is not asked again.

One bug was made on the way, and an existing test caught it at once. A vector of held adds grew by copying, so their contents pointed into freed memory. The call now owns its bytes through a shared pointer.

These are a rank's CPU in ms for 300 calls, on a busy machine, each pair run one after the other:

| Change | One call | Started | Added |
|---|---|---|---|
| Before, with 4 ranks | 0.84 | 5.91 | 2.93 |
| Bundles | 0.73 | 3.44 | 1.25 |
| Bundles, in a loop of one rank with warm caches | 0.32 | 2.37 | 1.04 |
| And fewer Python objects | 0.28 | 2.26 | 0.84 |

On a quiet machine of 32 cores, three runs of `bench/calls.py --steps 25` gave these, in ms. They had all of the above, except that a put was still asked twice.

| Way | Stall | Over one call | Before | Goal | A rank's CPU | Nodes' CPU |
|---|---|---|---|---|---|---|
| One call | 5.81, 5.46, 5.87 | | | | 0.67 | 53 to 56 |
| Started | 11.8, 11.9, 12.0 | 2.03, 2.18, 2.05 | 3.0 | 2 | 3.5 | 81 to 83 |
| Added | 8.1, 7.6, 7.2 | 1.39, 1.38, 1.23 | 1.8 | 1.2 | 1.5 | 74 |

Both are just missed. The stall still grows by 2.2 times a rank's extra CPU, so the goals allow an add 1.7 µs, and a started put 8.7. They take 2.6 and 9.5. Python's call, the binding's dispatch and NumPy's
buffer are most of that: no function of the bundle has 1% of the profile. The next step is to make `add` and `PendingPut` the extension's own, with no Python in between.

Letting a draft's announcement and a started seal linger too saves a round trip and a thread's wake-up. On a quiet machine adds then stalled 7.4 to 7.7 ms against 7.2 to 8.1, and started puts as before, so it was not kept.

## In the extension

`PendingPut` is now one object of the extension, and `add` and `start_put` skip pybind11's dispatch. In a loop of one rank on a busy machine, 300 adds took 499 and 542 µs, against 552 and 630 before.
Of those, the Python method that is left takes about 100, and the bare call 80, which was 135. The rest is claiming the array, checking the piece and copying it.

These are five runs of `bench/calls.py --steps 40` on a quiet machine of 32 cores, with no earlier build beside them. A sixth, on a busy host, had 1.69 and 1.49.

| Way | Stall, ms | Over one call | Median | Goal | A rank's CPU, ms | The nodes' CPU, over one call |
|---|---|---|--:|--:|---|---|
| One call | 5.46, 5.76, 5.47, 6.18, 5.78 | | | | 0.62 to 0.67 | |
| Started | 8.49, 9.29, 8.70, 9.35, 9.26 | 1.55, 1.61, 1.59, 1.51, 1.60 | **1.59** | 2 | 2.0 to 2.2, from 2.7 | 1.31 to 1.35 |
| Added | 6.46, 7.82, 6.92, 7.41, 7.43 | 1.18, 1.36, 1.27, 1.20, 1.29 | **1.27** | 1.2 | 1.2 to 1.3, from 1.3 | 1.29 to 1.34 |

Started puts meet their goal. Adds gained nothing that shows, so my guess that Python was most of their cost was wrong. The limit is one call's stall, and the goal allows a rank 0.5 ms more CPU, where it takes 0.6.
Left to try: `begin` compares the whole declaration, which takes about 50 µs, where a put goes by its edition. And each add allocates its box twice.

## Index lists

Each add against an index list stored the list again, and had its own record and layout. With 8 ranks a draft of 300 stalled 4.1 times as long as one call, and cost the nodes 3.5 times the CPU.

Now a draft's adds against one list are a series with one table. The ledger cannot see into a table, so the member also brings the layout that each put would have alone, and the step keeps 8 bytes of each.
A lone repeat is found by that. Such a series cannot be halved. So unless it is all new, or the same series again, its adds come back with a table each.

The catch is the cut's name. Readers keep their places in the tables under it, and the last seal checks all lists whenever it is new. A series must so be named as it is stored, and **which adds share a table must not depend on timing.**
A draft therefore ends a *spell* only at its own calls: at half a buffer, at an add that is put, and at the seal. The loop sees no such add before that, and the buffer counts as full by what was added, whatever has been saved meanwhile.
The price is that a draft with lists waits once in each 3.5 MiB, even on a fast link. Started puts leave by timing, so they keep a table each.

With 300 variables of 1,000 scattered cells, on three nodes, a rank's step takes 1,809,152 bytes through a draft, 1,808,128 as one call and 2,290,432 as started puts. The stall was not measured again in an optimised build.
Each add is still arranged and hashed with its own table, so a rank's CPU cannot have fallen. Six of 150 simulated seeds had such series, and all passed.

## Under attack

All of these read back every value, on four real nodes. None found a fault in bundles or shared tables.

| Trial | Size |
|---|---|
| C++: up to three threads on one writer, started puts and drafts, random cancels, short timeouts, memory freed at the first allowed moment, restarts within a step, and nodes killed or paused | 970 steps with the client under AddressSanitizer, 470 under ThreadSanitizer, and 480 without |
| Python: drawn models with several lists, levels and fixed arrays, restarted within steps with other batching and names, then rewound, spilled, exported and imported | 68 models |
| Fortran: drafts of strided and listed adds, dropped and restarted, with nodes killed or paused | 500 steps, with 47 calls repeated after a timeout |

The nodes and the Python extension ran under no sanitizer. Two faults came up with fixed arrays: [a relaunch that gives its grid first](bugs/relaunch_puts_grid_before_its_repeats.md),
and [a netCDF file that omits one](bugs/later_file_omits_fixed_variable.md).

The simulator ends a spell itself before it saves a draft without sealing. That hides nothing: the real client makes such a call only from `Hold`, which ends the spell too,
and it acknowledges nothing by it. The simulator's seals still end their spells by the client's own code.

## Blocking puts

A small blocking put already sends its bytes with its request, as a parcel. The gateway stores two copies and proposes the commit, and the leader puts all waiting commits in one entry.
So what it waits for is two copies, a quorum, and the entry's return to its gateway. These are three runs on a quiet machine of 32 cores, in ms for 300 puts, with [switches](alternatives/calls/blocking-put-switches.patch):

| 32 ranks and 16 nodes, unless it says otherwise | Stall |
|---|---|
| As it is | 497, 526, 454 |
| One uncommitted entry at a time, so larger groups | 484, 473, 411 |
| Six at a time | 461, 518, 434 |
| A busy leader sends an entry at once only to its proposers | 468, 464, 431 |
| The leader sends by itself, and wakes no other thread for that | 433, 477, 439 |
| The last two together | 439, 409, 464 |
| Clients and data threads poll too | 578, 518, 526 |
| 3 nodes | 446, 467, 412 |
| 8 ranks | 303, 286, 298 |
| **1 rank** | 226, 146, 140 |

The goal is about 170. **That is what one rank takes with the cluster to itself,** at 0.47 ms for a put's eight hops. So no grouping of commits can reach it: 32 ranks would have to cost nothing more than one, while each
takes 0.11 ms of CPU a put to send, sleep and wake. No switch gained more than the spread of the runs, and none was kept. My guess that the leader's 15 sends an entry were the limit was wrong too, since three nodes are hardly faster.

What is left is to take hops away. The bytes could ride in the log, and their holders take them from the entry. That saves two of the eight, but a holder that catches up by a snapshot would lack an acknowledged put.
Or two stores' word could be the acknowledgement, which leaves two hops, but then a put could not be told of an overlap or a fence. Neither was built.

## Against Valkey and SST

`bench/peers/variables.sh` hands the same shape from 32 producers to 8 consumers in C++, with a queue of two steps, and checks every value. These are steps a second, in three runs of 100 on that machine.

| | 300 values of 160 bytes | Packed by the model into one |
|---|---|---|
| Sluice, a draft, 3 nodes | 280, 290, 285 | 393, 416, 416 |
| Sluice, 16 nodes | 174, 176, 168 | |
| Valkey with a replica, pipelined, 8 shards | 50, 49, 48 | 423, 410, 411 |
| The same with 2 shards | 44, 39, 34 | 319, 315, 286 |
| SST, with its pattern locked | 317, 311, 315 | 877, 1,042, 981 |

With a value for each variable, Sluice on three nodes is 5.9 times as fast as Valkey, and 0.9 times as fast as SST, which is given blocks of one variable. With each at its best, packed, it equals Valkey and has 0.42 of SST's rate. **The goal of 2 is missed.**
Twice SST's best would be 0.5 ms a step, which is one small put of a lone rank. A step here takes four rounds of the log, to declare, commit, pin and release, and SST keeps no second copy and asks nobody.

## The price of small puts

Drafts and bundles fit a step's price. Small blocking puts are mirrored one by one, and steps are priced by the puts so far. Steps that were admitted before those [can pass a quota](bugs/steps_declared_ahead_pass_quota.md).
A step whose puts alone take more than its cap [passes it](bugs/tiny_puts_pass_quota.md), and only restriping would cure that. `puts_per_rank` is needed for both, and where [only a late rank makes small puts](bugs/late_ranks_tiny_puts_get_too_large.md), after the others have filled memory.
