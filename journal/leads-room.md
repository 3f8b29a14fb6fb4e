# Leads of room, scale and the store

What became of each suspicion that had no test. "By reading" means that nothing was run.

## Room

| Lead | Outcome | Evidence |
|---|---|---|
| A declared window, priced with its forecast, is never granted again | Fixed, by reading | `Prices::Of` cuts a forecast to what the floor has room for |
| A late rank's small puts get `too_large` in a later step | Fixed, apart from puts of a few KiB | Such puts are striped in any step: `test_late_rank_small_puts_get_too_large`. The search draws changing sizes and packing |
| A forecast of list tables suspends another stream's oldest step | Not tried | The search draws no index lists |
| The advice on `open_steps` is withheld whenever flash has room | Fixed, by reading | `Waits::WhatToDeclare` asks whether some step could leave memory |
| A late rank's writer gets `too_large` if its loan fails | Fixed | It takes back promises, and then waits. 15,000 seeds of the search gave no final error |
| A skipped step stays in line | Open | [skipped_step_stays_in_line](bugs/skipped_step_stays_in_line.md) |
| Repair passes a quota | Fixed | [repair_passes_quota](bugs/repair_passes_quota.md) |
| A subscription that alone could free the ledger is refused | Reproduced, and open where nothing can be lent | [large_group_cannot_free_full_ledger](bugs/large_group_cannot_free_full_ledger.md) |
| An admitted step cannot be finished after a join | Fixed | `test_admitted_step_is_finished_after_smaller_nodes_join` |
| Nodes of one host pass its memory together | Fixed | `test_nodes_of_one_host_pass_its_memory` |
| Repair waits where memory and flash are full | A limit | The status names the step: `test_status_names_the_step_that_repair_awaits` |
| A returning catalog overdraws `--ledger-memory` | It does, but no node passed `--memory` | Three catalogs of up to 650,000 boxes returned beside an unfinished step of 700,000 and a full arena. With 128 MiB of 256 for the ledger, nodes took 229. With 192 MiB and a million boxes each, they took 222 |
| A returning node decodes a snapshot before it frees ended steps | Reproduced by a hair, and open | The old ledger goes first, but the old fragments only after half of the decoding. A full node returned to a step of 1.4, 3.2 and 5.4 million boxes. It took 240 MiB of 256, 508 of 512, and 1,025 of 1,024, where its peers took 1,022. That the snapshot caused the last is inferred |
| `dead_node_stalls_fitting_step` fails by chance | Its one failure came before [the fix](bugs/shunned_node_strands_admitted_put.md) | It passed 14 runs of 14 with every thread made late, on a loaded machine |

`tidewater-three-troubles` has 4,096 + 512 ranks on 64 nodes of 176 MiB, with a late rank, analysis three steps behind and a
killed node. Every value was right. [Seen from outside](trials/peak_memory.py), the largest node took 152 MiB with flash, and 145 without.

## Scale

| Lead | Outcome | Evidence |
|---|---|---|
| Live producers are called lost while small gets choke their link | Not tried | The choking has [its own page](bugs/many_small_gets_choke_their_host.md) |
| Small puts send 2.5 times their bytes over a slow link | Not tried | They finished |
| A refused declaration frees no catalog | Fixed | [refused_declaration_frees_no_catalog](bugs/refused_declaration_frees_no_catalog.md) |
| One late rank of 4,096 stops the others after three steps | By design | Any needed step may borrow. Ranks that run further ahead wait: see [loans](loans.md) |
| On hosts of 12, 12 and 1 nodes, small puts stop at 70 of 500 MiB | Not tried | |
| `status` offers to accept a loss while nodes load a large ledger | Not tried | |
| A snapshot may pass 2 GiB | Not tried | It needs over 10 GiB of records |
| A plan that is as before, and `status`, are not paged | Not tried | |
| Idle links use up a process's descriptors | Not tried | |

## The store

| Lead | Outcome | Evidence |
|---|---|---|
| Catalogs take slow turns when the ledger cannot borrow | Not tried | |
| Repair asks for catalogs by age, and not for steps in memory first | True by reading, and unchanged | `CatalogAsker::Ask`. A strict order would let four steps that cannot be repaired keep all others waiting |
| A holder whose disk has failed keeps its pages' seat | Not tried | |
| A spill file whose `stat` fails counts as gone | Fixed | [failed_stat_loses_durable_steps](bugs/failed_stat_loses_durable_steps.md) |
| A file with a bad sector is never deleted | True by reading, and kept | The fault may pass: see [bad_sector_hides_spill_file](bugs/bad_sector_hides_spill_file.md) |
| A drained shedder is removed before it says that it stopped | Not tried again | [A shedder with nothing left calls for no sweep](bugs/dead_shedder_keeps_cluster_unprotected.md) |
| An arena that was cut short is blamed on `--ledger-memory` | True by reading, and unchanged | The node refuses to start, and deletes nothing |
| Failed spills count as used flash | True by reading, and unchanged | They count until they can be removed, since a failed write may have left a file |
| A resurrected record poisons a repair | Its cause is fixed | [damaged_arena_serves_other_steps_bytes](bugs/damaged_arena_serves_other_steps_bytes.md) |
