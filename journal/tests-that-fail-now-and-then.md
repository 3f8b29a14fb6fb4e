# Tests that fail now and then

**The problem.** Three full runs of nearly the same code failed two tests each, and never the same two. One run has about 7,000 tests, of which some 800 start real processes. Mending only what had just failed could not converge.

**Method.** The suite ran on the newest commit again and again while other work went on, at a load average of 50 to 190 on 32 cores. A round costs about 6,000 core-seconds. For each failure, the scenario
was cut down to its first doubtful step, and run 24 to 40 times at once with its logs and every status kept. That takes about a minute, and settled more than reading did.

| Failure | Cause | Whose fault |
|---|---|---|
| A 64 MiB node passed its memory | [Heap and code pages that were kept](bugs/smallest_node_passes_its_memory.md). The first guess, two uncounted buffers, was wrong | The product's |
| An upgrade lost a step in memory | [A voter showed as `up` before it had the log](bugs/returning_folders_cost_steps_in_memory.md) | The product's |
| Files vanished while a salvage waited | Probably [compaction before the node had joined](last-checks.md#seed-2962-on-the-way-to-040). Only the simulator reproduced it | The product's |
| No tie arose between two ledgers | [A voter missed its round](bugs/late_voter_misses_its_round.md): 2 of 32 trials, and 0 of 80 after the fix | The product's |
| A step was not on a rebuilt node's flash | The test waited for `protected`, and relied on `durable`. In 6 of 24 trials the second status that said protected still had steps on their way to flash | The test's |
| Two tests found a ledger's copy on disk empty after a power cut | They cut the power straight after a put, and the copy is written behind. This is inferred from their logs | The tests' |
| A rank that had been paused was still lost after it woke | It woke in an outage, so it could not renew its lease. The check allowed it 3 s, outage or not | The check's |
| A running rank was called lost, once, under the thread sanitizer at a load of 100 | Not proven. That process needed 2.2 s to fill the put's 2.4 MB, and the lease of 2 s ran out as the put began. One turn of encoding probably held the thread that renews | Unknown, and unchanged |

**What it taught.** Half of these were bugs, so a rare failure is no reason to suspect the test. The tests' own faults were all of one kind: before a power cut, they waited for a weaker state than the one that they relied on.
`protected` speaks for one more loss. Only `durable`, or the bytes in a node's copy of the ledger, speaks for a power cut.

| Option | Why not |
|---|---|
| Repeat a failed test once | It would have hidden all four bugs |
| Run fewer tests at once | The races are tenths of a second wide, and show on an idle machine too |
