# large_entry_livelock

**Found by** a model, testing the ledger.

**How it showed.** On links of 20 Mbit/s, one declaration of 1 MB stopped five nodes for about 50 s, through more than 30 elections.

**Cause.** Heartbeats waited behind the entry, so followers deposed the leader. That was only the first of four loops, each of which sent the megabyte again.

**Fix.** Each row adds to those above it. Times are for the declaration, in three or four runs.

| Change | Result |
|---|---|
| Part of a long message counts as hearing the leader, and is answered | Mostly still over 15 s. The leader's own burst made it look slow, so it handed over again and again |
| A gateway gives a large batch 10 ms for each KiB before it repeats it, and first catches up with a new leader | Over 15 s |
| Nobody counts as slow for that long after the leader has logged such a batch | No more elections, but over 15 s. The client tried other gateways, and each added a copy to the log |
| The leader leaves out a declaration that the log already has, and repeats no entries into a link that is backed up. Gateways that are behind propose nothing, as they now do in any outage | 2.7 to 4.3 s |

The bytes alone need 3.2 s, since voters get each entry from both Raft and the feed.

**Test.** `test_large_entry_livelock`. The simulator delivers a message whole, so it cannot show this.

**Cost.** A batch of 256 KiB or more that is lost on an unchanged route is repeated 2.5 s later or more, and a leader that is really slow keeps the lead for as long.
A large list of boxes is still logged once for each gateway that is given it.
