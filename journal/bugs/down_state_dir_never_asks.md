# down_state_dir_never_asks

**Found by** a model, testing the operator's commands. Also `k45_down_refuses_falsely`.

**How it showed.** `down` ran on eight `--state-dir` folders of a running cluster. The voters refused, and the other three deleted their
fragments, which was past the parity. It also refused a killed node's folder whose steps had since been freed.

**Cause.** It looked for `cluster.json` only in the state folder, so it never asked. An arena with no name read as one with no fragments.

**Fix.** The record names the cluster file, and `$SLUICE_CLUSTER` serves for older records. A running node whose memory cannot be read is a
doubt.

**Tests.** `test_down_state_dir_never_asks`.

**Cost.** `down` on a stopped cluster spends a second on trying to reach it, and four more before it refuses over a doubt. On a busy
host one second was too little for a running cluster to be heard, and `down` refused although no step was left.
