# import_ends_loss_of_closed_stream

**Found by** a model, testing the operator's tools.

**How it showed.** A restore lacked the last step, and the stream was closed and moved. Its readers then ended with no
error.

**Cause.** A close counts as passing every step, until another is declared. The import's first step was taken for that
one, which cut the loss off.

**Fix.** The steps that come with a stream's record do not take its close back. Any other step that does leaves the lost
ones among the stream's [gaps](../restores-with-gaps.md#one-record-of-gaps).

**Test.** `test_import_ends_loss_of_closed_stream`, and the drawn chains of
`test_consumers_hear_of_each_step_that_they_lack`.

**Cost.** None.
