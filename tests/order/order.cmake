# Tests start in the order of their COST, which is roughly their seconds, so that no long one runs
# alone at the end. Whole folders set theirs where they are defined. A build may lack any of these.
set_tests_properties(
  HotPut.IsServedByNodesThatDoNotHoldIt
  VanishedMachine.CostsLittleAmong1000
  bugs.deleting.no_command_loses_a_step_without_discard
  slurm.jobs
  PROPERTIES COST 120)
set_tests_properties(
  Memory.NodesStayInBudgetWhileAFullLedgerIsSentAsSnapshots
  RoundTrip.AnySelectionIsRightBeforeAndAfterAsManyLossesAsParities
  bindings.examples
  install.packages
  PROPERTIES COST 60)

# These keep several cores busy. Later on, CTest would not have so many free at once.
set_tests_properties(simulator PROPERTIES PROCESSORS 8 COST 1000)
set_tests_properties(adios2.engine python.install PROPERTIES PROCESSORS 4 COST 1000)

# These take gigabytes, like the suites named Heavy*, so they run one at a time.
set_tests_properties(bindings.fortran python.sizes PROPERTIES RESOURCE_LOCK memory COST 1000)
