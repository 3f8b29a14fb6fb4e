# quick_elections_hide_dead_rank

**Found by** a model, reading the fix of [k23_election_restarts_timeout](k23_election_restarts_timeout.md). The simulator then showed it.

**How it showed.** While the leader was restarted every 1.5 s, a dead producer was never lost, and its step never turned incomplete.

**Cause.** A new leader blames nobody for its first 2 s, and no term lasted that long.

**Fix.** That does not hold for a clock that is 6 s overdue. Each election adds at most about 1 s to a clock, so a live rank would have to go unheard through several terms.

**Test.** `Leases.AndFillsAreJudgedThoughLeadersKeepChanging`.

**Cost.** None.
