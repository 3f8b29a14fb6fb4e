# elections_hold_restarted_rank

**Found by** a model, testing writers.

**How it showed.** A restarted rank waited for its dead predecessor for as long as the lead changed every second or two.

**Cause.** Each leader began a fenced writer's 2 s anew.

**Fix.** The time in which a leader would have heard that writer adds up across terms. A term counts only if it lasts 0.4 s, since a client calls the voters that often. Taking that much off every term was tried first, and left nothing of the test's terms. A plain cap would take a live copy for dead while there is no leader.

**Cost.** Terms shorter than about half a second still add nothing.

**Tests.** `test_elections_hold_restarted_rank`.
