# new_stream_called_lost

**Found by** a model, testing the fix of [k01_wiped_nodes_silent](k01_wiped_nodes_silent.md), which caused it.

**How it showed.** A job released everything, its nodes were stopped, and their folders were cleared. The next job used the same cluster
file, and readers of each new stream that began at step 1 got `data_lost`.

**Cause.** `cluster.founded` said that there had been a cluster, and nothing said that it had ended empty.

**Fix.** A node that stops with no step unreleased writes `cluster.ended-ID`, and revokes it when it next has a ledger. Such a node does not
recall that founding. Deleting `cluster.founded` instead would be wrong: the other nodes may go on, and one that recalls it is enough. No note is
written if the ledger names an unlisted node, which may go on too, or has been salvaged, since readers may still be owed that news.
A rewind to step 0 before a stream's first put also ends the doubt.

**Tests.** `test_new_stream_called_lost`, `test_a_good_stop_hides_no_later_loss`, and the stream `anew` in
`FoundingsTest.AFoundingAnewTellsReadersOfWhatWritersDoNotWriteAgain`.

**Cost.** One small synced write at such a stop, and one at the next start.

**The rest** was wherever the ledger may really lack streams, as after a salvage with more lost disks than the parity covers. A new stream
that began at step 1 and a lost one that went on there sent the same calls. [A writer can now say its first step](../one-owner-and-one-run.md#what-came-before). If it says
nothing, its readers are still told once, in words that call it a doubt, since silence could hide a real loss. `test_new_stream_called_lost_past_the_parity` and `test_first_steps.py` show both.
