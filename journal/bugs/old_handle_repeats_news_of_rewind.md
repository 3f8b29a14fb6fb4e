# old_handle_repeats_news_of_rewind

**Found by** a model, testing writers.

**How it showed.** A reader kept a step across a rewind that it had reported. Releasing it later gave `rewound` again, so a program that obeyed dropped its results of the new attempt.

**Cause.** The client passed on the ledger's refusal of the handle's attempt, whatever the reader had reported.

**Fix.** Once the reader has reported the rewind that discarded a step, releasing its handle does nothing, and its gets fail with `aborted`.

**Cost.** A program that gets from such a handle must expect `aborted`. Programs must be linked again to gain the fix.

**Tests.** `test_old_handle_repeats_news_of_rewind`.
