# manual_loader_dies_after_pause

**Found by** a model, testing the manual's recipes.

**How it showed.** A trainer with the manual's PyTorch loader was stopped for over 3 s, and another took its batch. The first then died of
`ConflictError`, though the same page says that such a worker should go on.

**Cause.** The recipe handled no error of a get or a release.

**Fix.** It goes on after a refused release. It leaves out a step whose get is refused, and does not release that one, which the other worker may
have dropped unread by then.

**Test.** `test_manual_loader_dies_after_pause`.

**Cost.** A batch may be short.
