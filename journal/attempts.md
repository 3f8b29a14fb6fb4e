# Keeping attempts apart

**Problem.** What a reader was still to be told lived in its handle. A consumer that restarted along with the model, which is
the usual case, was never told of the rewind and archived steps twice. Each `sluice` command is a new reader, so a `release`
after a rewind freed the new step unread.

**Choice.** The ledger owes news to a consumer's identity. A handle holds only a position in that news, and the ledger tells
whatever comes after it. The options below were reasoned about, not built, except where a test is named.

## Who is owed

| Option | Verdict |
|---|---|
| Every consumer, for every rewind | No. An ensemble member that rewinds to 0 before its first step would fail each reader's first call |
| The ranks that opened or released a discarded step | No. Ranks of one MPI job would get different answers, and part ways at their next collective |
| **Every rank of a group of which one rank had** | One number for each group, and two for each rank only until it has caught up |

At first, a rank that the group gained after the rewind was never told. It has no results of its own, since only a declared rank can open a step.
But a job that restarts on more ranks would get two answers, and a new rank may have taken over an old one's files. Telling it for ever is no
better: it may join long afterwards, and discard what others have archived since. So it is told if a step names it before the group has read in the
new attempt. It may ask before that step is declared, so the group keeps a place for such ranks.

A stream notes only 256 groups, and an older one was silently not told. Telling every unknown group would tell some twice, and they would discard steps
that never come again. Refusing the 257th group would stop a stream that names a new one at each step. So a group that is owed news stays, and a
rewind that a dropped group should hear of is refused.

A stream keeps 256 rewinds, and the oldest stands for all before it. A consumer that slept through that many was told the lowest step of any rewind ever,
often 0, and would discard its whole archive. Keeping them all would grow without end under a model that rewinds at each step. So each rank that is behind notes its own lowest step.

After a salvage, the record of how far a group got may be lost, so every group counts as having read everything.

One attempt for the whole group, with a bit for each rank, would be smaller. But a second rewind would then retell the first to
ranks that had heard it, and they would discard results that never come again.

## When it counts as told

| Option | Verdict |
|---|---|
| When the gateway answers | No. The answer may be lost, or wait in a background call that is dropped |
| When the consumer next pins a step | No. An overlapping `Next` pins the new step before the caller has looked at the error |
| Just before the call returns | No. A consumer that is killed while it trims its archive is never told again |
| At the caller's next call, or as it lets go of the reader | Built, and wrong: see below |
| **At the consumer's next call through the same client** | One more round through the log for each rewind, and none otherwise |

A release confirms first. Otherwise a consumer could release a new step, die, be told again, and discard that step for good.

**A mistake.** I let the reader's destruction count, or a program that makes a new reader after each error would be told for ever. But an uncaught
exception destroys the reader too, whether it is the `rewound` itself or a failure while trimming the archive. The restarted consumer then archived
steps twice. Now the client remembers what a destroyed reader had heard, and that consumer's next reader confirms it. A program that always exits on
`rewound` is told for ever, which is loud and loses nothing. The command cannot tell a script that goes on from one that restarts, so it confirms before it exits.

A dropped call now just moves the handle's position back, and the ledger tells it again. That replaced the saved errors, and
with them a fault that the history check had found: a saved rewind was reported ahead of a later `data_lost`. A salvage
keeps the list of rewinds, so that rewind is still told afterwards.

## A script's release

Telling the consumer once is not enough for `get; release`: the `get` reports the rewind, and a loop that ignores its exit code
releases the new step. So a reader that has called no open is refused until its consumer has opened a step of the new attempt.
The first design did that by giving such a reader an older epoch. It would have trapped a rank whose group had given the
new step up: that rank must release the step to move on, and can never open it. The rule is now in `Release`, after that case.

## A pin after its withdrawal

A stalled gateway can serve an open after its client has withdrawn it elsewhere, and the pin then lives on the client's lease.
Refusing every pin that was sent before the last withdrawal takes no memory, but misses a request that was still in the socket,
and lets ranks that cancel often starve the others. The stream lists the last 64 withdrawn tokens, and applies that rule only to
pins that are older than the list.
