# script_takes_running_readers_steps

**Found by** a model, testing the fix of two readers.

**How it showed.** A loop of `sluice next`, `get` and `release` ran beside a program of the same group. Each got some steps, and both ended cleanly.

**Cause.** [A release fences other readers](analysis_started_twice_splits_steps.md) only if its own process opened the step.

**Open.** An operator who looks at a step and then releases it makes the same calls, and should not stop the analysis.

**Test.** `test_script_takes_running_readers_steps`.
