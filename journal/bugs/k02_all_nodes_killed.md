# k02_all_nodes_killed

**Found by** a model, testing the known issues about loss. Also `k02_restarts_in_turn`.

**How it showed.** Four nodes ran as the Slurm recipe said, were all killed, and restarted under the same run. Every step in memory gave
`data_lost`. Crashes in turn, each after the last node answered again, lost 6 of 8 steps.

**Cause.** `--discard-on-exit` took the arena's name away at the start, so that the kernel would free it at a job's end. That made every
crash a destruction.

**Fix.** The option no longer touches the arena until SIGTERM. The recipes run `sluice discard-on-exit` in a step of its own, which keeps
the nameless arena open for as long as the job lasts: see [the end of a job](../arena-and-job.md).

**Tests.** `StoppedNodes.KeepTheirArenasUntilTheJobEnds`, `Nodes.ThatDiscardOnExitDoSoWhenStoppedAndNotWhenKilled`, and the Slurm tests.

**Cost.** One more process on each host, and one more line in a job script. A script that keeps only the old option leaves its arenas behind
if Slurm ends it with SIGKILL.
