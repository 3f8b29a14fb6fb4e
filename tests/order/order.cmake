# Tests start in the order of their COST, which is roughly their seconds, so that no long one runs
# alone at the end. Whole folders set theirs where they are defined. A build may lack any of these.
set_tests_properties(
  HotPut.IsServedByNodesThatDoNotHoldIt
  Memory.NodesStayInBudgetWhileAFullLedgerIsSentAsSnapshots
  VanishedMachine.CostsLittleAmong1000
  bugs.deleting.no_command_loses_a_step_without_discard
  bugs.full.a_growing_arena_outlasts_a_full_memory_folder
  bugs.mounts.a_new_job_needs_no_mount_of_the_last
  bugs.mounts.random_series_of_mounts
  bugs.mounts.rolling_reboot_strands_flash
  bugs.mounts.steps_spilled_before_the_first_mount_follow_it
  bugs.room.splintered_arena_lends_no_memory
  slurm.jobs
  PROPERTIES COST 120)
set_tests_properties(
  DeepBacklog.OfNothingButRecordsStopsWithinTheNodesMemory
  RoundTrip.AnySelectionIsRightBeforeAndAfterAsManyLossesAsParities
  bindings.examples
  bugs.catalogs.full_disk_stops_repair_of_backlog
  bugs.clients.queued_gets_never_time_out
  bugs.clients.queued_gets_overrun_their_timeout
  bugs.mounts.a_device_that_comes_back_empty_needs_nobody
  bugs.mounts.a_device_that_never_returns_needs_nobody
  bugs.mounts.hosts_that_each_mount_late_keep_their_steps
  bugs.mounts.late_state_mount_overwrites_flash
  bugs.mounts.steps_that_a_first_mount_has_covered_are_not_called_lost
  bugs.mounts.unmounted_devices_are_awaited
  bugs.recovery.dead_shedder_keeps_cluster_unprotected
  bugs.recovery.shedding_node_never_gives_up_lost_step
  bugs.room.freed_step_blocks_next_backlog
  bugs.room.lagging_node_outgrows_memory
  bugs.room.late_ranks_tiny_puts_go_on_once_later_steps_are_aborted
  bugs.room.monitors_take_the_models_loan
  bugs.room.opening_a_large_catalog_passes_memory
  bugs.room.returning_node_outgrows_memory
  bugs.room.small_puts_that_fill_all_nodes_but_one_are_told_what_to_declare
  bugs.room.unforeseen_small_puts_are_told_what_to_declare
  bugs.sites.lossy_link_doubles_puts
  bugs.sites.slow_name_server_stops_every_connection
  install.packages
  simulator.small_steps
  PROPERTIES COST 60)

# These are long only under a sanitizer.
set_tests_properties(
  CombinedGets.ACarrierThatStopsDelaysTheOthersByUnderAQuarterSecond
  "Namings/Runs.NeverShareAStep/1-byte object <00>"
  "Namings/Runs.NeverShareAStep/1-byte object <01>"
  "Namings/Runs.NeverShareAStep/1-byte object <02>"
  "Namings/Runs.NeverShareAStep/1-byte object <03>"
  RelaunchedStage.CanAlwaysGoOnUnderItsFirstName
  Window.ThatIsDeclaredOutlastsAnyOtherStreams
  WithAndWithoutAQuota/ManyStreams.TakeTurnsThoughEachWouldKeepItsRoom/false
  WithAndWithoutAQuota/ManyStreams.TakeTurnsThoughEachWouldKeepItsRoom/true
  bugs.datasets.follower_calls_sound_archive_damaged
  bugs.datasets.row_is_shown_before_its_count_and_bounds
  bugs.upgrade.a_busy_store_is_repaired
  bugs.upgrade.a_busy_store_opens_whole
  bugs.upgrade.an_earlier_store_is_not_deleted_unread
  bugs.upgrade.an_earlier_store_keeps_its_flash_through_a_reboot
  bugs.upgrade.an_earlier_store_opens_whole
  bugs.upgrade.an_earlier_store_survives_a_restart_and_a_loss
  bugs.upgrade.no_command_replaces_an_earlier_store
  simulator.lost_voters
  simulator.racks
  PROPERTIES COST 120 TIMEOUT 1800)

# These keep several cores busy. Later on, CTest would not have so many free at once.
set_tests_properties(simulator PROPERTIES PROCESSORS 8 COST 1000)
set_tests_properties(adios2.engine python.install PROPERTIES PROCESSORS 4 COST 1000)

# These take gigabytes, like the suites named Heavy*, so they run one at a time.
set_tests_properties(
  bindings.fortran
  bugs.archive.sparse_array_exhausts_the_archive
  bugs.recovery.pages_starve_logs_of_short_arenas
  bugs.room.simultaneous_gets_each_hold_all_lists
  python.sizes
  PROPERTIES RESOURCE_LOCK memory COST 1000)

# These have limits of a few seconds, or need every node to keep up, so they run alone, and last.
set_tests_properties(
  HeavyMemory.AcknowledgedBytesFillTwoThirdsOfNineNodes
  bugs.clients.busy_link_hides_backpressure
  bugs.clients.list_check_loses_live_rank
  bugs.clients.short_put_misses_backpressure
  bugs.flash.no_room_to_repair_large_steps
  bugs.sites.crossing_boxes_stall_every_node
  bugs.sites.crowded_host_chokes_its_link
  bugs.sites.many_small_gets_choke_their_host
  bugs.streams.k23_silent_node_delays_loss
  PROPERTIES RUN_SERIAL ON COST -1 LABELS "alone;bugs")
