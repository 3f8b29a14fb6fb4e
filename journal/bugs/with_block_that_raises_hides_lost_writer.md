# with_block_that_raises_hides_lost_writer

**Found by** a model, testing the clients.

**How it showed.** After a writer's `with` block had raised at its end, readers got only `not_yet`. And an error inside
the block still destroyed a failed early put's buffer (`with_block_destroys_awaited_buffer`).

**Cause.** The fix that saved such buffers went by where the error arose, and not by whether there was one to save.

**Fix.** The writer outlasts its block just if the program still holds a put that has a buffer and has failed.

**Test.** `test_with_block_that_raises_hides_lost_writer`.

**Cost.** Such a writer keeps its lease until it is closed or collected.
