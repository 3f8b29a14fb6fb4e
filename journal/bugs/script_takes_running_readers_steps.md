# script_takes_running_readers_steps

**Found by** a model, testing the fixes for readers.

**How it showed.** A loop of `sluice next`, `get` and `release` took a running program's steps, and the program ended cleanly without them.

**Cause.** Only a release by the reader that had opened the step [counted as a read](analysis_started_twice_splits_steps.md). A script's release is a new process.

**Fix.** A step notes the consumers that have had it and unpinned it, and a release for one of those counts too. The existing note of unpins would not do: a `Next` that times out leaves one, so an operator's release would have stopped the program.

**Cost.** One more note for each consumer between its unpin and its release. A script is still not told of a program that takes its steps.

**Tests.** `test_script_takes_running_readers_steps`.
