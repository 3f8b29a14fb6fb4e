# Leads after the fixes of 0.6.0

Each fix was given to a model that had not written it, for about half an hour. What those found and fixed is in [bugs](bugs). This is what they, or the fixes' authors, saw or suspected and did not settle. None has a test.

| Area | Lead | Evidence |
|---|---|---|
| Readers | A retirement goes by rank, and outlives a change of size | Seen: steps were freed unread |
| | An old rank of a declared group can take a rewind's news, so that its successor is not told | Reported by the tester |
| | A job of a new size that starts with its model gets `conflict` at the backlog. The gateway could deal for it instead | Seen |
| | A group's present size is known only from its live steps and the last three freed ones. Without those, a replaced rank may get a clean end | By reading |
| | The simulator and the history check never change a declared group's size. `GroupHistories` does, without imports or reboots | |
| Writers | `SLUICE_RUN=x` inside `sluice run` leaves the outer name in the variables that launchers forward | Reported by the tester |
| | A new run whose one put both repeats an unsealed box and seals gets `conflict` | Reported by the tester |
| | A rerun's sealing repeat scans its step's puts, which is quadratic | Not measured |
| | A put past `expected_bytes` no longer declares its step, so a sole writer that ignores the error and closes ends the stream cleanly | Reported by the tester |
| Recovery | With five voters, a chain of copies whose middle is dead may count as two witnesses | By reading |
| | A power cut of all nodes within a second of an election may report a restore falsely | By reading |
| | Spill files were deleted under two nodes, and two other disks were lost 5 s later, at parity 2. Durable steps were lost | Seen once. The scrubber runs every 10 s, and 0.5.0 notices no sooner |
| | A node whose flash hangs cannot exit, now also if it was not spilling | Seen |
| | The simulator accepts any `conflict` from a close, once some repeat was refused as lost | By reading |
| Imports | With `--skip-gaps`, or if its first number is free, another run's folder still brings its record | Reported by the tester |
| | A restore after a salvage exits with 6 for a stream that only ever had subscribers | Seen |
| Archives | After a reboot of all nodes, an archive of every third step was told of a loss from a step that it had released | Seen once, not traced |
| | A folder of 0.5.0 with `--arrays` gains a time, which covers only the later steps of its open period | Reported by the tester |
| ADIOS2 | A reader of a group that was declared with two ranks is advised to give `ranks`, which it cannot | Seen |
