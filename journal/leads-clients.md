# Leads: languages, ADIOS2 and recipes

What testers suspected, and what became of it. A link leads to the bug's page, which names its test.

| Lead | Outcome |
|---|---|
| An appending ADIOS2 writer ends a running reader | Fixed but for [the first output](when-an-adios2-stream-ends.md): [adios2_append_ends_running_reader](bugs/adios2_append_ends_running_reader.md) |
| A held ADIOS2 stream ends cleanly on `exit(1)` | Fixed: [adios2_exit_with_error_ends_stream](bugs/adios2_exit_with_error_ends_stream.md), [adios2_finalize_in_failing_exit_ends_stream](bugs/adios2_finalize_in_failing_exit_ends_stream.md). An exit after `MPI_Finalize` is [a limit](when-an-adios2-stream-ends.md) |
| An early reader gets the last run's end | Fixed: [adios2_early_reader_gets_old_runs_end](bugs/adios2_early_reader_gets_old_runs_end.md) |
| Holes overwrite an ADIOS2 reader's memory | Fixed: [adios2_holes_overwrite_readers_marks](bugs/adios2_holes_overwrite_readers_marks.md) |
| `EndStep` publishes zeros for a `Put` that threw | Fixed: [adios2_close_publishes_half_step](bugs/adios2_close_publishes_half_step.md) |
| Ranks give an attribute different values | Ruled out: `test_adios_stale_attribute` gets what BP5 gives |
| A float16 mark and `Max` differ | Fixed: [adios2_max_is_narrowed_mark](bugs/adios2_max_is_narrowed_mark.md) |
| `long double` reads as complex | Fixed: [adios2_long_double_reads_as_complex](bugs/adios2_long_double_reads_as_complex.md) |
| The plugin prefers an inherited `PMIX_RANK` | Fixed: [adios2_inherited_rank_discards_turn](bugs/adios2_inherited_rank_discards_turn.md) |
| Python's steps compare by contents | Fixed: [python_steps_compare_by_values](bugs/python_steps_compare_by_values.md) |
| `read(out=)` takes elements that overlap | Fixed: [read_into_repeated_memory](bugs/read_into_repeated_memory.md) |
| A tensor is shared during a put | Fixed for `start_put`: [put_of_shared_tensor_sends_freed_memory](bugs/put_of_shared_tensor_sends_freed_memory.md) |
| A worker's loop ends before its dropped step | Fixed: [worker_ends_with_its_dropped_step](bugs/worker_ends_with_its_dropped_step.md) |
| A put traps under Clang | Fixed: [clang_kernel_traps_in_put](bugs/clang_kernel_traps_in_put.md) |
| `work` passes on an ignored SIGXFSZ | Fixed: [work_passes_on_ignored_sigxfsz](bugs/work_passes_on_ignored_sigxfsz.md) |
| `get` does not sync its file | Fixed: [power_cut_empties_file_of_released_step](bugs/power_cut_empties_file_of_released_step.md) |
| The PyTorch loader dies of `conflict` after a pause | Fixed: [manual_loader_dies_after_pause](bugs/manual_loader_dies_after_pause.md) |
| The PyTorch loader stands by for its own steps while a traceback lives | Fixed: [manual_loader_leaves_steps_with_traceback](bugs/manual_loader_leaves_steps_with_traceback.md). Also tried with Ctrl-C while a batch fills |
| `open_member` releases a step that its caller still has | Fixed: [ensemble_recipe_releases_held_step](bugs/ensemble_recipe_releases_held_step.md) |
| The chain of jobs never rewinds, or rewinds by the last step exported | Fixed: [slurm_chain_cannot_restart_model](bugs/slurm_chain_cannot_restart_model.md) |
| The third job imports the first's steps | Fixed: [carry_recipe_repeats_first_jobs_steps](bugs/carry_recipe_repeats_first_jobs_steps.md) |
| The export races the last puts after USR1 | Fixed: `test_slurm_export_races_last_put` |
| One part's exit code 3 hides another's failure | Fixed: [slurm_script_hides_failed_part](bugs/slurm_script_hides_failed_part.md) |
| The shell loop takes an error for the end | Fixed: [manual_shell_loop_takes_error_for_end](bugs/manual_shell_loop_takes_error_for_end.md) |
| The advised `abort` needs `--attempt` | Tried: its refusal says how to give that, and so does the manual now |
| A rewind ends a `retire` | The manual now says so |
| An early writer hides a forgotten rewind | Fixed: [early_writer_hides_forgotten_rewind](bugs/early_writer_hides_forgotten_rewind.md) |
| An early worker replaces exported terms | Fixed: [early_worker_drops_exported_terms](bugs/early_worker_drops_exported_terms.md) |
| Attempts count from 0 in a new cluster | The workers' page now asks for a folder for each such job |
| A dead monitor's step is lost for all | Fixed: [dead_monitors_step_is_lost_for_all](bugs/dead_monitors_step_is_lost_for_all.md) |
| Nothing writes a last short period without a cluster | Ruled out. With the cluster gone, `sluice prune` showed the mean of a period's one step |
| `_Unsigned` spoils means and exports | Fixed: [signed_bytes_get_unsigned_mean](bugs/signed_bytes_get_unsigned_mean.md), [export_unmasks_unsigned_fill](bugs/export_unmasks_unsigned_fill.md) |
| A hole in a float time of the calendar `360_day` reads as the epoch | Fixed for `to_xarray`: [missing_time_reads_as_epoch](bugs/missing_time_reads_as_epoch.md). In a store it is xarray's own fault |
| A signal handler calls `exit` inside a call | Tried: the program exits, but hangs if an exit handler then closes a writer of that client. A limit, since POSIX forbids `exit` there. The manual says how to end a wait on a signal |
| Installed examples do not build alone, and links are dead | Tried: only `handoff` builds alone, which the examples' page now says. About 55 links of the installed manual lead to the sources, tests or journal, which are not installed. Not mended |
| The cluster page's script lacks `set -e` | Not tried. With it, a failing model would end the job before its analysis |
| No page covers restarting one of two coupled models | Not written |
| `ncdump` cannot open an archive of odd shapes | Tried: it reads scalars and odd names, and opens a store that has an empty array. It refuses one with `float16`, complex or `bool`, which netCDF lacks. No value is wrong |
