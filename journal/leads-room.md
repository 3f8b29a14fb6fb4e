# Leads of room, scale and the store

What became of each suspicion that had no test. "By reading" means that nothing was run.

## Room

| Lead | Outcome | Evidence |
|---|---|---|
| A declared window, priced with its forecast, is never granted again | Fixed, by reading | `Prices::Of` cuts a forecast to what the floor has room for |
| A late rank's small puts get `too_large` in a later step | Fixed | Such puts are striped in any step: `test_late_rank_small_puts_get_too_large`. Puts of a few KiB [get `backpressure`](bugs/late_ranks_tiny_puts_get_too_large.md) |
| A forecast of list tables suspends another stream's oldest step | Not reproduced | On four nodes, one rank's scattered list of 4 million cells doubled its step's forecast beside another stream's admitted step, at four sizes up to the largest allowed. That step finished first each time. The search still draws no index lists |
| The advice on `open_steps` is withheld whenever flash has room | Fixed, by reading | `Waits::WhatToDeclare` asks whether some step could leave memory |
| A late rank's writer gets `too_large` if its loan fails | Fixed | It takes back promises, and then waits. 15,000 seeds of the search gave no final error |
| A skipped step stays in line | Open | [skipped_step_stays_in_line](bugs/skipped_step_stays_in_line.md) |
| Repair passes a quota | Fixed | [repair_passes_quota](bugs/repair_passes_quota.md) |
| A subscription that alone could free the ledger is refused | Reproduced, and open where nothing can be lent | [large_group_cannot_free_full_ledger](bugs/large_group_cannot_free_full_ledger.md) |
| An admitted step cannot be finished after a join | Fixed | `test_admitted_step_is_finished_after_smaller_nodes_join` |
| Nodes of one host pass its memory together | Fixed | `test_nodes_of_one_host_pass_its_memory` |
| Repair waits where memory and flash are full | A limit | The status names the step: `test_status_names_the_step_that_repair_awaits` |
| A returning catalog overdraws `--ledger-memory` | It does, but no node passed `--memory` | Three catalogs of up to 650,000 boxes returned beside an unfinished step of 700,000 and a full arena. With 128 MiB of 256 for the ledger, nodes took 229. With 192 MiB and a million boxes each, they took 222 |
| A returning node decodes a snapshot before it frees ended steps | Reproduced, and open | [returning_node_takes_snapshot_before_freeing](bugs/returning_node_takes_snapshot_before_freeing.md) |
| `dead_node_stalls_fitting_step` fails by chance | Its one failure came before [the fix](bugs/shunned_node_strands_admitted_put.md) | It passed 14 runs of 14 with every thread made late, on a loaded machine |

`tidewater-three-troubles` has 4,096 + 512 ranks on 64 nodes of 176 MiB, with a late rank, analysis three steps behind and a
killed node. Every value was right. [Seen from outside](trials/peak_memory.py), the largest node took 152 MiB with flash, and 145 without.

## Scale

| Lead | Outcome | Evidence |
|---|---|---|
| Live producers are called lost while small gets choke their link | Not reproduced, since [the choking was fixed](bugs/many_small_gets_choke_their_host.md) | 64 producers and 256 readers shared 100 Mbit/s for three steps, with a fill timeout of 5 s. No step was given up, in one run |
| Small puts send 2.5 times their bytes over a slow link | Reproduced, and unchanged | 400 ranks sent 143 MiB for 39, where mirrors account for 78. The step took 12 s at 100 Mbit/s, and every value was right. It costs only time |
| A refused declaration frees no catalog | Fixed | [refused_declaration_frees_no_catalog](bugs/refused_declaration_frees_no_catalog.md) |
| One late rank of 4,096 stops the others after three steps | By design | Any needed step may borrow. Ranks that run further ahead wait: see [loans](loans.md) |
| On hosts of 12, 12 and 1 nodes, small puts stop at 70 of 500 MiB | Reproduced. It is the reserve, by reading | With nodes of 64 MiB, a backlog stopped at 46 MiB, and another stream's first step was still admitted. After a large host's loss, each mirror needs a copy on the small one |
| `status` offers to accept a loss while nodes load a large ledger | Not reproduced | Five nodes with a step of 1.2 million boxes were killed and started five times, while `status` was polled. They served again within a second, so a slower start is untried |
| A snapshot may pass 2 GiB | Not tried | It needs over 10 GiB of records on each node |
| A plan that is as before, and `status`, are not paged | True by reading. No node passed `--memory` | 96 readers each read from 8,000 puts in three steps, with 64 calls of `status` after each. Nodes of 96 MiB took 82 |
| Idle links use up a process's descriptors | Not reproduced | One process with a limit of 1,024 kept 40 clients, each of which had put 24 MiB to a cluster of 40 nodes. Wider clusters are untried |

## The store

| Lead | Outcome | Evidence |
|---|---|---|
| Catalogs take slow turns when the ledger cannot borrow | True, and no call failed | With `--ledger-memory 16MiB`, 224 steps were opened at once in 20 s. A backlog three times as long would reach the default timeout, whose error is retryable |
| Repair asks for catalogs by age, and not for steps in memory first | True by reading, and unchanged | `CatalogAsker::Ask`. A strict order would let four steps that cannot be repaired keep all others waiting |
| A holder whose disk has failed keeps its pages' seat | True, and reported | One of six state folders was moved away, behind 80 steps. `status` called the cluster unprotected, named the folder, and said to put it back or restart the node. A second after that restart it was protected |
| A spill file whose `stat` fails counts as gone | Fixed | [failed_stat_loses_durable_steps](bugs/failed_stat_loses_durable_steps.md) |
| A file with a bad sector is never deleted | True by reading, and kept | The fault may pass: see [bad_sector_hides_spill_file](bugs/bad_sector_hides_spill_file.md) |
| A drained shedder is removed before it says that it stopped | Not reproduced | In three runs a node was drained as its flash failed. It was removed, and the cluster settled |
| An arena that was cut short is blamed on `--ledger-memory` | True by reading, and unchanged | The node refuses to start, and deletes nothing |
| Failed spills count as used flash | True by reading, and unchanged | They count until they can be removed, since a failed write may have left a file |
| A resurrected record poisons a repair | Its cause is fixed | [damaged_arena_serves_other_steps_bytes](bugs/damaged_arena_serves_other_steps_bytes.md) |
