# moved_files_are_called_lost

**Found by** a model, testing release 0.6.0.

**How it showed.** While two nodes' spill files are moved away, gets say `data_lost`. Then the steps are back. A reader that believes the error
releases the step, as the manual tells it to, and that is a loss.

**Cause.** A read that finds no file discards the copy (src/store/flash), although `AbsentFiles` still expects the file back.

**Fix.** **Open.** The rule that its finder proposes: whatever a node still looks for is `unavailable`, and only `sluice recover` makes it lost.
Nothing was tried.

**Test.** `test_moved_files_are_called_lost`, which is expected to fail.

**Cost.** None.
