# usr1_destroys_steps

**Found by** a model, testing the operator's tools.

**How it showed.** The manual's job saves its steps at SIGUSR1. Sent without `--batch`, that signal killed each node and its `discard-on-exit`, and the kernel freed the arenas.

**Cause.** The signal had its default action.

**Fix.** Both ignore it. `discard-on-exit` also ignores SIGUSR2, the other usual warning, which a node takes as an order to stop and keep its data.

**Test.** `test_usr1_destroys_steps` in tests/bugs/deleting.

**Cost.** None.
