# early_stop_hides_later_loss

**Found by** a model, testing the fix of [new_stream_called_lost](new_stream_called_lost.md), which caused it.

**How it showed.** Each host had its own copy of the cluster file. Node 0 stopped while nothing was unreleased, the others acknowledged a
put, and all were wiped. `next` then skipped the lost step in silence.

**Cause.** Node 0's own note that it had ended empty made it forget the founding. That counted on the others to recall it, from a file that
only node 0's folder had.

**Fix.** A node forgets a founding only if every listed node has that note.

**Test.** `test_early_stop_hides_later_loss`.

**Cost.** None, since the nodes tell each other of their notes.

With the fix, the test still failed in 6 of 72 runs on a loaded machine. In exactly those, node 0 had stopped before it wrote `cluster.founded`
at all. That was another bug, [stop_before_founding_is_noted](stop_before_founding_is_noted.md).
