# gone_minority_drops_logged_steps

**Found by** a model, testing the nodes and their recovery.

**How it showed.** One host of three was destroyed, and the other two processes restarted. The advised `recover --accept-loss --gone 2` dropped 40 of
50 acknowledged steps that both survivors held, named none, and brought 10 released ones back. An empty node 2 in place of the command lost nothing.

**Cause.** Consent to a silent voter always led to a salvage. That goes on from a state, and a restarted node's state was its copy on disk, up to a
second old. The log had the rest, but did not say which entries were committed.

**Fix.** Voters that are named as gone count as empty in the recovery quorum, so a group that an empty node would have let refound is refounded.
Nothing is then in doubt. Where most are gone, each record of the log now says how far its node knew it to be committed, and a node with no leader
applies that much. See [what a log shows](../what-a-log-shows.md).

**Test.** `test_gone_minority_drops_logged_steps` and `test_salvage_drops_committed_entries`.

**Cost.** Up to one more append of some 40 bytes to the log in memory, each tick, on voters. The log's format is 6.
