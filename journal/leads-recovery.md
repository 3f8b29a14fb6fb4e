# Leads of recovery

What became of each suspicion about reboots, folders and repair, and of what release 0.4.0 admitted there. "By reading" means that
nothing was run. A trial is one run on real processes, unless it says otherwise.

## The ledger and its copies

| Lead | Outcome | Evidence |
|---|---|---|
| An entry that is damaged on its way stops nodes | Fixed | [damaged_entry_stops_node](bugs/damaged_entry_stops_node.md) |
| The copy is read back only from the page cache | Fixed | [page_cache_hides_rotten_ledger_copy](bugs/page_cache_hides_rotten_ledger_copy.md) |
| A damaged ledger wins if all hosts reboot before a dispute is on disk | Fixed, if a sound copy is as new | [salvage_guesses_between_two_copies](bugs/salvage_guesses_between_two_copies.md) |
| It wins if a node restarts before it could write `ledger.standing` | Open | [copy_without_its_note_breaks_tie](bugs/copy_without_its_note_breaks_tie.md) |
| A stop overwrites a ledger that was set aside | Fixed | [stop_overwrites_ledger_set_aside](bugs/stop_overwrites_ledger_set_aside.md) |
| A damaged pulse says that the cluster was put back | Fixed | [damaged_pulse_sends_node_back](bugs/damaged_pulse_sends_node_back.md) |
| With flash on another device, a dead state disk leaves the cluster protected | Fixed by [durable_while_mounted_disk_has_failed](bugs/durable_while_mounted_disk_has_failed.md) | Tried for a voter and for another node. Within 5 s the cluster was not protected, no step was durable, and `status` named the node |
| A restarted node forgets how large its copy is, and passes its memory when it reads that again | Not reproduced | A node with no vote restarted on a copy with 600,000 boxes. The step was aborted, memory was filled, and it restarted again. The copy had been replaced, and the node took 226 of 256 MiB, as it did without the first restart. `LoadCopy` does leave `largest_in_file_` at 0, but any entry that comes due replaces the copy |
| An upgrade from 0.4.0 has no leader while one of three nodes is dead | No fault of the upgrade | A plain restart of the two waits too, since [restarted voters of three need the third](../docs/recovery.md#the-ledgers-voters). In four trials `status` named the node to start, and every step was then read |
| A good stop leaves the copy behind | Fixed | [good_stop_leaves_copy_behind](bugs/good_stop_leaves_copy_behind.md) |
| A copy that is put back under a running voter replays across a gap | Ruled out | Such a copy falls short of its note, and counts as a lost disk. With one of three put back between two releases, a reboot kept every durable step and revived none. With all three, the cluster waited |
| A salvage deals generations again, so old files pass for a new step's | Ruled out for wrong bytes | State folders were put back to before a salvage, beside their later flash. All 15 new steps read rightly, and the durable ones after another reboot. A fragment's id also has its put's random id. Kept files [had their own bug](bugs/new_steps_delete_kept_files.md) |
| A released step returns after all but one awaited domain is removed | Not reproduced | In the simulator, two of three disks hung and two nodes joined. The two were then removed or drained, in all four combinations. Either the quorum went or a drain waited, so the release was never acknowledged. Larger clusters were not tried |
| The landmark of an empty entry makes a node pass for another history | Not reproduced | Six times the leader of five was killed, all lost power within 1.2 s, one missed the salvage, and all rebooted. None needed an operator then. The window is about one entry wide, so this rules little out |
| A snapshot may pass 2 GiB | Not tried | It needs over 10 GiB of counted records on each node, which the machine could not spare. A node of 256 GB has under 5 GiB of its own for them, so it takes a large loan for unfinished steps, or a node of over 500 GiB |
| `status` offers to accept a loss while nodes load a large ledger | Fixed for every step | Three nodes restarted with a million boxes, and offered nothing. With one of them paused, `status` said to start it, and offered to give up the steps in memory. With two it offered nothing |
| A consent outlives its command | Fixed, by reading | It lasts 5 s: `kConsentLasts` |
| Silent nodes count as missing folders, and cost every step | Fixed | [accept_loss_widens_to_every_step](bugs/accept_loss_widens_to_every_step.md) |
| A repeated abort gives `data_lost` | Fixed | [repeated_abort_after_salvage_gives_data_lost](bugs/repeated_abort_after_salvage_gives_data_lost.md) |
| A group whose steps were all lost gets `invalid_argument` | Fixed | [lost_group_gets_invalid_argument](bugs/lost_group_gets_invalid_argument.md) |
| A dropped step stays with its worker after a reboot | Fixed | [dropped_step_stays_with_its_worker](bugs/dropped_step_stays_with_its_worker.md) |
| After an accepted loss, a new stream gets one false `data_lost` | A limit | [No survivor knows](what-no-survivor-knows.md#a-stream-that-nobody-knows) |
| Calls wait while one voter is empty and another is silent | A limit | [They may have committed alone](what-no-survivor-knows.md#one-voter-empty-and-one-silent) |
| A reboot during an upgrade from 0.1.0 loses all steps | A limit | That release wrote no ledger to disk. A fix was [built and undone](bugs/upgrade_revives_ended_steps.md) |

## Folders, memory and flash

| Lead | Outcome | Evidence |
|---|---|---|
| Spill files stay beneath a first mount | True. Nothing is lost, and `status` names the folders | `test_steps_that_a_first_mount_has_covered_are_not_called_lost` copies them by hand, and reads every step. Only root can look beneath a mount |
| A released step returns if notes cannot be written | Fixed | [read_only_notes_revive_released_step](bugs/read_only_notes_revive_released_step.md) |
| A node with a deleted arena cannot follow a mount | Fixed | [deleted_arena_cannot_follow_mount](bugs/deleted_arena_cannot_follow_mount.md) |
| Steps on tmpfs are called durable | Fixed | `test_flash_on_tmpfs_is_called_durable` |
| A spill file whose `stat` fails counts as gone | Fixed | [failed_stat_loses_durable_steps](bugs/failed_stat_loses_durable_steps.md) |
| An arena on a disk serves torn records, or a repair spreads them | Fixed | [arena_on_disk_serves_torn_records](bugs/arena_on_disk_serves_torn_records.md) |
| A skipped step's files go before its end is on disk | Fixed, by reading | `Unclaimed::KeepEnded` treats all ends alike |
| A node cannot restart on a full state disk | Fixed | `test_full_state_disk_stops_restart` |
| Lost steps' files hold up puts until `forget` | Kept, since they [may be the only copy](only-copies.md) | `status` has `keeps_lost_files` |
| A new job waits for an operator after a SIGKILL, or with a read-only cluster folder | A limit | It [looks like a late mount](bugs/founding_beneath_mounts_unnamed.md) |
| A node with purged flash protects nothing until `--discard` | Not so for one node | One of three restarted with its flash folder deleted. It logged that, and rebuilt, and the cluster was protected with no operator. A purged folder still [looks like a moved one](folders-and-mounts.md) |
| Hosts that are regrouped into racks stay unprotected with no reason, and their steps are called durable | The report is fixed | Six hosts became three racks. No step was called durable, and `status` named one with two parts on a host. It was still unprotected after 20 s |
| A renamed host does not start | Fixed where it finds its memory. Open after a reboot | [renamed_hosts_never_start_again](bugs/renamed_hosts_never_start_again.md), [renamed_host_refuses_after_reboot](bugs/renamed_host_refuses_after_reboot.md) |
| A renamed host writes beneath an absent mount | True. Nothing is lost | It makes a folder there, but the cluster takes no put, and waits for the true ones. Every durable step was read after the mounts and `--discard` |
| A node with a private `/dev/shm` starts empty | Open | [private_shm_counts_as_reboot](bugs/private_shm_counts_as_reboot.md) |
| A deleted `node.json` goes unnoticed | Open | [deleted_record_stops_next_start](bugs/deleted_record_stops_next_start.md) |
| Damage that a move of records meets starts no check of memory | Fixed | [gathering_hides_bad_memory](bugs/gathering_hides_bad_memory.md) |
| With `--flash-dir` forgotten, late files fill the state disk | Fixed | [late_flash_ends_node](bugs/late_flash_ends_node.md) |
| An error in a restart within the process ends the node | Open | The same |
| One hanging folder stops the watch on the other | Ruled out for writes that hang | With a state disk frozen, `status` named the unmounted flash within 4 s, and every durable step was read. It never named the frozen disk. A folder whose lookups hang, as on NFS, was not tried |
| A late mount once left a cluster unprotected, in 1 run of 113 | Not reproduced | No log was kept. Its test passed four more runs with late threads |
| `sluice up` restarts a node that was drained just before a power cut | Not reproduced | The power was cut as soon as `drain` returned. Three nodes came back, with all 19 durable steps. Its finder saw no loss either |

## Repair and drains

| Lead | Outcome | Evidence |
|---|---|---|
| Six nodes stay `recovering` | Fixed | [Three stalled seeds](three-stalled-seeds.md) |
| A repeated put waits while more nodes rebuild than the parity covers | Open | [repeat_waits_for_repair_of_other_step](bugs/repeat_waits_for_repair_of_other_step.md). After two of three nodes restarted with all their data, a repeat took 0.7 s |
| A dead node is declared late behind a very deep backlog | Unchanged, and not tried | [Catalogs](catalogs.md#what-is-left) has the arithmetic |
| A waiting drain blames wide stripes that do not exist | The message no longer asserts that. It still gives no true reason | |
| A drain crawls when the ledger is full | True, and only slow. No promise bounds a drain's time, and it waits 10 minutes by default | With some 1,525 steps of 12 KB of attributes, two drains of one of six nodes took 32 and 44 s on a busy machine, and succeeded. During the second, 379 reads were right and took at most 0.15 s. The cluster was then protected, and every step was read. The cause was not traced |
| `status` begins with "0 of 0 nodes are up" while it waits for folders | Fixed | [status_counts_no_nodes](bugs/status_counts_no_nodes.md) |

## Others, from the same lists

| Lead | Outcome | Evidence |
|---|---|---|
| Threads outlive an unloaded shared object | Fixed for the ADIOS2 plugin | [unloaded_adios_plugin_crashes_model](bugs/unloaded_adios_plugin_crashes_model.md) |
| Fortran's fill values trap | Fixed | [fortran_signalling_fill_traps](bugs/fortran_signalling_fill_traps.md) |
| Slurm's export races the model | Fixed | [slurm_export_races_last_put](bugs/slurm_export_races_last_put.md) |
| `read(out=)` with a stride of 0 | Fixed | [read_into_repeated_memory](bugs/read_into_repeated_memory.md) |
| A repair passes a quota | Fixed | [repair_passes_quota](bugs/repair_passes_quota.md) |
| Packing hides the triggers of tests that put constant values | Fixed, by reading | The lab's `filled` and `content` give noise. A search of the Python tests found five constant arrays sized in MiB, and none is there to fill a cluster |
| A receipt before its seal, a part that skips the index's check, an inherited `PMI_SIZE`, and a refused declaration that frees a kept step | Settled elsewhere | Among the leads of [backups](leads-backup.md), [sites](leads-sites.md) and [readers](leads-readers.md) |
| An export's new folders are not synced | Not reproduced on ext4 | An export made three levels of folders, and its disk then lost power. Every step was imported, with a journal and without. By reading, only the last level is synced. Deleted void chunks were not tried |
