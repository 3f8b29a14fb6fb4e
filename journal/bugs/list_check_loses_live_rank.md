# list_check_loses_live_rank

**Found by** a model, testing the client libraries.

**How it showed.** The put that completed a step of 80 million listed cells took 4.7 s to check the lists. Meanwhile readers were told that its rank was missing.

**Cause.** The check ran in one turn of the client's loop, which sends the pings.

**Fix.** [Long work leaves the loop](../long-work-in-clients.md): joining tables, both checks of lists, planning, filling holes and ordering what a get has read.

**Test.** `test_list_check_loses_live_rank`, and `BackgroundWorkTest`.

**Cost.** One more thread while such work lasts. That work now counts against the call's timeout, where the stalled loop passed for a suspended process.
