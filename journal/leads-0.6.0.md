# Leads after the fixes of 0.6.0

Each fix was given to a model that had not written it, for about half an hour. What those found and fixed is in [bugs](bugs). This is what they, or the fixes' authors, saw or suspected and did not settle. None has a test.

| Area | Lead | Evidence |
|---|---|---|
| Readers | A job of a new size that starts with its model gets `conflict` at the backlog. The gateway could deal for it instead | Seen |
| | The simulator and the history check never change a declared group's size. `GroupHistories` does, without imports or reboots | |
| Writers | `SLUICE_RUN=x` inside `sluice run` leaves the outer name in the variables that launchers forward | Reported by the tester |
| | A new run whose one put both repeats an unsealed box and seals gets `conflict` | Reported by the tester |
| | A rerun's sealing repeat scans its step's puts, which is quadratic | Not measured |
| | A put past `expected_bytes` no longer declares its step, so a sole writer that ignores the error and closes ends the stream cleanly | Reported by the tester |
| Recovery | A node whose flash hangs cannot exit, now also if it was not spilling | Seen |
| | The simulator accepts any `conflict` from a close, once some repeat was refused as lost | By reading |
| Imports | With `--skip-gaps`, or if its first number is free, another run's folder still brings its record | Reported by the tester |
| | A restore after a salvage exits with 6 for a stream that only ever had subscribers | Seen |
| Archives | After a reboot of all nodes, an archive of every third step was told of a loss from a step that it had released | Seen once, not traced |
| | A folder of 0.5.0 with `--arrays` gains a time, which covers only the later steps of its open period | Reported by the tester |
| ADIOS2 | A reader of a group that was declared with two ranks is advised to give `ranks`, which it cannot | Seen |

## From a second reading of the latest fixes

None of these has a test yet.

- **While the thread that keeps the leases is itself held up, nobody renews,** and a live rank can be called lost. That is the starved rank's bug. `HeldThread.StillCostsTheLeaseIfItIsTheKeeper` shows it every time, and fails once it is mended.
- The simulator's seeds 42079604 and 42062111 no longer show their bugs, which are still open.

## From 30,000 new seeds

These ran at 1df479b5: 14,000 from 63000000, 8,000 from 63100000 with `--racks`, and 8,000 from 63200000 with `--racks --lost-voters`. Seven failed. None is traced, and none has a test. The checker raised no wrong byte, and no loss that the faults do not explain.

| Seeds | What was seen | A guess |
|---|---|---|
| 63002734, 63011582, 63103299, 63105281, 63207584 | A seal gets `cancelled` for ever, because an earlier put of its step failed. In four a step is lost, and in one the ledger is full | The same was mended for aborted steps, and should be for any step that can no longer take that put |
| 63001975 | A repair is stuck, though a node has room | It may be the known wait for a release |
| 63102775 | A retired consumer opens a step by its number, and is told that it was aborted, as it was | The checker does not excuse that |
