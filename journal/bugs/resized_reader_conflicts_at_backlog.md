# resized_reader_conflicts_at_backlog

**Fixed.** **Found by** a model, testing release 0.6.0.

**How it showed.** The last job left a step for two ranks. The next had three, and its readers called before its model had declared a step. They got `conflict`.

**Cause.** `CheckDealtTo` knew only the sizes declared so far, and a backlog was dealt anew only as a reader began.

**Fix.** A reader that has had no step says when it began, and waits while the stream is open and nothing has been declared since. If its size is then
declared, the gateway has it resume, which deals it the backlog. Any other size gives `conflict`, so a mistyped one does not wait for ever beside a running model.

**Test.** `test_resized_reader_conflicts_at_backlog`.

**Cost.** A wrong size on an open stream whose model has stopped gives `not_yet` at the timeout, with the same words, and not `conflict` at once.
