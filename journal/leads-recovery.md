# Leads of recovery

What became of each suspicion about reboots, folders and repair, and of what release 0.4.0 admitted there. "By reading" means that
nothing was run. A trial is one run on real processes, unless it says otherwise.

## The ledger and its copies

| Lead | Outcome | Evidence |
|---|---|---|
| An entry that is damaged on its way stops nodes | Fixed | [damaged_entry_stops_node](bugs/damaged_entry_stops_node.md) |
| The copy is read back only from the page cache | Fixed | [page_cache_hides_rotten_ledger_copy](bugs/page_cache_hides_rotten_ledger_copy.md) |
| A damaged ledger wins if all hosts reboot before a dispute is on disk | Fixed, if a sound copy is as new | [salvage_guesses_between_two_copies](bugs/salvage_guesses_between_two_copies.md) |
| It wins if a node restarts before it could write `ledger.standing` | Not tried | That small write must fail while the copy's succeeds |
| A good stop leaves the copy behind | Fixed | [good_stop_leaves_copy_behind](bugs/good_stop_leaves_copy_behind.md) |
| A copy that is put back under a running voter replays across a gap | Ruled out | Such a copy falls short of its note, and counts as a lost disk. With one of three put back between two releases, a reboot kept every durable step and revived none. With all three, the cluster waited |
| A salvage deals generations again, so old files pass for a new step's | Ruled out for wrong bytes | State folders were put back to before a salvage, beside their later flash. All 15 new steps read rightly, and the durable ones after another reboot. A fragment's id also has its put's random id. Kept files [had their own bug](bugs/new_steps_delete_kept_files.md) |
| A released step returns after all but one awaited domain is removed | Not reproduced | In the simulator, two of three disks hung and two nodes joined. The two were then removed or drained, in all four combinations. Either the quorum went or a drain waited, so the release was never acknowledged. Larger clusters were not tried |
| The landmark of an empty entry makes a node pass for another history | Not tried | |
| A snapshot may pass 2 GiB | Not tried | |
| `status` offers to accept a loss while nodes load a large ledger | Not tried | |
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
| A node with purged flash protects nothing until `--discard` | Kept, and not tried again | A purged folder [looks like a moved one](folders-and-mounts.md) |
| Hosts that are regrouped into racks stay unprotected with no reason, and their steps are called durable | The report is fixed | Six hosts became three racks. No step was called durable, and `status` named one with two parts on a host. It was still unprotected after 20 s |
| A renamed host does not start | Fixed where it finds its memory | [renamed_hosts_never_start_again](bugs/renamed_hosts_never_start_again.md). After a reboot it was not tried |
| A renamed host writes beneath an absent mount | Not tried | |
| A node with a private `/dev/shm` starts empty | Not tried | |
| With `--flash-dir` forgotten, late files fill the state disk | Not tried | |
| An error in a restart within the process ends the node | Not tried | |
| One hanging folder stops the watch on the other | Not tried | |
| A late mount once left a cluster unprotected, in 1 run of 113 | Not tried | No log was kept |
| `sluice up` restarts a node that was drained just before a power cut | Not tried again | Its finder saw no loss |

## Repair and drains

| Lead | Outcome | Evidence |
|---|---|---|
| Six nodes stay `recovering` | Fixed | [Three stalled seeds](three-stalled-seeds.md) |
| A repeated put waits while more nodes rebuild than the parity covers | Unchanged, and not tried again | Its success would say that the bytes are safe, which nobody knows yet |
| A dead node is declared late behind a very deep backlog | Unchanged, and not tried | [Catalogs](catalogs.md#what-is-left) has the arithmetic |
| A waiting drain blames wide stripes that do not exist | The message no longer asserts that. It still gives no true reason | |
| A drain crawls when the ledger is full | Not tried | Its finder saw it end |
| `status` begins with "0 of 0 nodes are up" while it waits for folders | Not seen where nodes have a ledger. Not tried where none has | |

## Others, from the same lists

| Lead | Outcome | Evidence |
|---|---|---|
| Threads outlive an unloaded shared object | Fixed for the ADIOS2 plugin | [unloaded_adios_plugin_crashes_model](bugs/unloaded_adios_plugin_crashes_model.md) |
| Fortran's fill values trap | Fixed | [fortran_signalling_fill_traps](bugs/fortran_signalling_fill_traps.md) |
| Slurm's export races the model | Fixed | [slurm_export_races_last_put](bugs/slurm_export_races_last_put.md) |
| `read(out=)` with a stride of 0 | Fixed | [read_into_repeated_memory](bugs/read_into_repeated_memory.md) |
| A repair passes a quota | Fixed | [repair_passes_quota](bugs/repair_passes_quota.md) |
| Packing hides the triggers of tests that put constant values | Not tried | |
| A receipt before its seal, a part that skips the index's check, unsynced folders of an export, an inherited `PMI_SIZE`, and a refused declaration that frees a kept step | Not tried here | |
