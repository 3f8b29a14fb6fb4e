# Nodes under `pbsdsh -u` took the ids 0, 4 and 8

Torque's `$PBS_VNODENUM` counts a job's processors, and `-u` starts a task on each host's first. Nodes preferred it to `$PBS_NODENUM`,
which counts hosts, and waited for nodes 1 and 2 until their time was up.

They now read only `$PBS_NODENUM`. The variables cannot tell `-u` from a task on every processor. `--nodes` could, but `discard-on-exit`
has no such option and must find the same id. So several nodes on a host need `--id "$PBS_VNODENUM"`. Without it the second one fails at once.

This was not run under Torque.
