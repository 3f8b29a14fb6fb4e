# up_on_small_shm_says_no_space

**Found by** a model, testing the operator's commands.

**How it showed.** With a `/dev/shm` of 64 MiB, `up` said only "No space left on device".

**Cause.** Each node saw room for itself, and all allocated at once.

**Fix.** `up` checks the sum first, and names `--memory-dir`.

**Tests.** `Site.NodesThatFitOneByOneButNotTogetherAreRefused`.

**Cost.** None.
