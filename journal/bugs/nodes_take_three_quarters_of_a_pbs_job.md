# Nodes took three quarters of a PBS job's memory

A limit on a node's own cgroup was taken for a container's or a service's, and only one on an ancestor for a job's. That fits Slurm.
PBS puts all of a job's processes into the group that has the limit, so the arenas took 741 of 1200 MiB, and left the model too little.

The larger share now needs a sign of a container or a service: the limit is at the root of the groups that the process sees, or on a
`.service` or `.scope`. Any other group counts as a job's. Looking for schedulers' variables was the other way, but it errs towards
killing the model under a scheduler that is not in the list, or in a process that was attached to its job.

The test's limit is a mock.
