# work_passes_on_ignored_sigxfsz

**Found by** a model, following up leads.

**How it showed.** A command wrote half of its result, exited with 0, and had its step released.

**Cause.** It inherited the ignored SIGXFSZ.

**Fix.** The signal is reset for it.

**Test.** `test_work_passes_on_ignored_sigxfsz`.

**Cost.** None.
