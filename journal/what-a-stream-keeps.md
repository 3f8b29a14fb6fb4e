# What a stream keeps when it goes dormant, or is forgotten

**Problem.** Testers crowded a stream out with hundreds of others while it still had users, and some then ran `sluice forget`. They got six wrong answers and hangs.
Dormancy had been designed for streams that nobody comes back to.

None of the options was timed. Only the chosen ones were built.

## Telling a stream from the next of its name

| Option | Verdict |
|---|---|
| Begin later streams above every forgotten attempt | No. Users see attempts and name them, and a new stream must be in attempt 0 |
| Compare when the handle opened with when the stream began | No. Every writer would have its own number, and a gateway merges thousands of equal declarations and commits |
| Refuse every handle from before a `forget` | No. It stops streams that are in use, and readers that wait for a stream to begin |
| **Give the stream the index of the last `forget` before it, and have handles name that** | It is the same for all handles of a stream, and for all streams between two such commands, so dormant records are still shared |

A reader names a life only once it has something that the next stream would confuse: a step, a release or an attempt.

The error is `too_large`, as for all else that a stream has forgotten. `rewound` would have a reader discard results that never come again, and after `aborted` a writer goes on to its next step.

## Ranks

| Option | Verdict |
|---|---|
| No dormancy while some ranks have closed or are lost | No. An ensemble of crashed members would fill the ledger |
| Rebuild the leases when the stream is recalled | No. A gateway recalls a dormant stream for each question about it |
| **Keep three sets of intervals, and give a rank a lease when a command is about it** | Ranks mostly end alike, so each set is one interval or none |

The leader cannot wake a dormant stream when its writer returns, since only a hash of the name is kept. So the client does. It knows when its renewals may have gone unheard, and then claims each
of its ranks. A claim never takes a rank from a live writer, and never reopens a stream.

Asking every few seconds would also have worked, at the price of steady traffic from every writer for a rare case.
