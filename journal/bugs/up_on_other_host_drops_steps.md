# up_on_other_host_drops_steps

**Found by** a model, testing the operator's commands.

**How it showed.** `sluice up` ran in a shared folder on a second login host. It took the missing memory for a reboot and salvaged. Back on
the first host, the nodes obeyed that ledger and dropped their fragments.

**Cause.** Only `node --dir` compared the recorded host with its own.

**Fix.** `node`, `up` and `add` send a change of host through the [one check](../one-check-before-deleting.md), unless the memory is there
and the host was only renamed. `node --discard` now goes with `--state-dir` too.

**Tests.** `test_up_on_other_host_drops_steps`.

**Cost.** A stopped cluster with unreleased steps, whose hosts come back with other names and no memory, needs `--discard` once. That keeps
what is on flash.
