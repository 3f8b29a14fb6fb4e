# early_rank_of_grown_group_skips_step

**Found by** a model, testing the clients.

**How it showed.** A restarted rank asked for its next step before the model had declared the grown group. It alone missed the unfinished step that
the other ranks got again, so its new part was freed unread.

**Cause.** A restart counted only if the group had grown by then.

**Fix.** A step that its group has yet to finish notes which ranks have restarted since they released it. Their releases do not outlast a change of
size.

**Test.** `test_early_rank_of_grown_group_skips_step`.

**Cost.** A bit for each rank in such a step, and a pass over the live steps for each new reader. If the old ranks finish a step before anything names
the new size, nothing can show that more ranks wanted it.
