# k45_down_refuses_falsely

**Found by** a model, reproducing the known issues.

**How it showed.** `down` refused the `--state-dir` of a killed node whose steps had since been freed, which teaches operators to give `--discard`.

**Cause.** It looked for `cluster.json` only in that folder, so it never asked the running cluster.

**Fix.** That of [down_state_dir_never_asks](down_state_dir_never_asks.md): the node's record names the cluster file.

**Test.** `test_down_state_dir_never_asks` covers both.

**Cost.** With the cluster stopped too it still refuses, rightly.
