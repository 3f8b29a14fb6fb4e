# loop_skips_step_that_was_looked_at

**Found by** a model, testing the clients and connectors.

**How it showed.** Analysis looked at `reader.next()` for its shapes, unpinned it, and then ran `for step in reader`.
The loop ended cleanly without that step.

**Cause.** A new loop put back only the steps that an earlier loop had yielded.

**Fix.** The reader also notes each step of `next` and `open`, as a call that puts it back and holds no pin. So a step
that the program has dropped comes again too. A finalizer would have done that with less code, but Ctrl-C is ignored
inside one.

**Test.** `test_loop_skips_step_that_was_looked_at`.

**Cost.** A program that holds such a step through a loop must say `keep()`, or the loop gives it again.
