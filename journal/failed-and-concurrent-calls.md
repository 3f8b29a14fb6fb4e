# Calls that fail, and calls that overlap

Since then, the ledger holds what a consumer is still to be told: see [attempts.md](attempts.md).

**Problem.** An open that failed or was cancelled could still take effect, and calls that overlapped on one reader could lose an
error.

**Choice.** A failed open is withdrawn, and the ledger keeps what it replaced so that it can be put back.

The staged tests fail an open at every 40 µs of its course, in
four ways: cancelled, timed out, and cancelled while its gateway stalls or dies. All 20 cases failed at first.
No option was timed: none of this is on the path of a put or a get.

## A rank that later steps leave out

A model died on four ranks and restarted on two. Readers then got `producer_lost` between all its steps, until a rewind.

| Option | Verdict |
|---|---|
| Count only ranks below the newest step's participants | No. It hides the death of a rank that has opened for a larger step, which the others then wait for |
| Keep one bound, which each open raises | No. When the model grows again, rank 3's open brings back the old death of rank 2 |
| Detach a lost rank that is left out | No. If it was only paused, nobody watches it afterwards. An older step that lacks it would also wait the whole timeout |
| Filter the lost ranks at each question | No. Every waiting reader would walk them at every wake |
| **A second set, of the lost ranks that readers miss** | Each declaration refills it. A rank that opened since the declaration counts too |

## A failed `OpenWriter`

Its attachment could commit all the same. That kept the rank alive on the client's lease, reopened a closed stream, hid
the death of the rank's last writer, or took the rank from a live writer, whose `Close` was then ignored.

| Option | Verdict |
|---|---|
| Drop it, as a destroyed writer is | No. Readers get `producer_lost` for a producer that never was |
| Detach it | No. It mends only the first of the four effects |
| Attach tentatively, and confirm | No. If the call waits for the confirmation, that can fail in the same way. If not, a process that dies just after a successful open is never reported |
| **Withdraw it, and have the ledger keep what it replaced** | A withdrawal also fences the opens that began no later, so a late attachment is refused. An innocent open that meets the fence looks again |

The price is 168 bytes a stream, and 0.3 KiB for each writer that was replaced before it ended. The ledger cannot know
that an open succeeded until its writer ends, so those records are kept only while the stream takes under an eighth of the
budget, and the ledger has room. A bound on all streams together was wrong: finished streams alone would reach it.
One case is left, and no protocol removes it: a process that exits before the cluster hears the withdrawal looks
like one that died just after its open.

`OpenReader` sends nothing. A failed `Open` or `Next` had the same fault, though: if the gateway's answer was on its way, or
the gateway died, the pin stayed on a live lease and the step could not be evicted. The client now withdraws the pin by
its token, since a `Next` does not know the step. It does so only when a request went unanswered, so polling costs no more.

A late repeat of an attachment also gave a dropped writer its live session back. Only the drop now changes a session.

## Several opens on one reader

| Fault | Effect |
|---|---|
| Each waiting call reported the same rewind, or salvage | The caller could discard results of the new attempt, which it is never offered again |
| A dropped call gave its step back, but a waiting call had already asked to skip it | That call waited, or reported `end_of_stream`, with a step unread |
| A call from before a rewind was dropped after it, or a step from before a salvage released | `Next` returned the new attempt's step of that number twice |

Letting the second call ask again is not enough. After an outage the newer call, whose pause between retries is shorter,
hears first. A caller that takes its results in order then sees a new step and afterwards the rewind that discards it.
Queueing a reader's opens would fix that, but a call with a short timeout would wait behind one with none. So whatever
changes the reader's knowledge restarts its opens, and news goes to the oldest.

## A release that reached the new attempt

This one lost data. A consumer reads ahead with `StartNext`, and releases by number. The background call hears of a rewind,
and moves the reader to the new epoch. The consumer, which has not looked yet, releases the step that it was working on, and
so frees the new attempt's step of that number unread. A dropped or interrupted `Next` did the same, and so did one that
was answered between a release's two rounds.

A release now takes its epoch when it is called, from the [news that its caller has taken](attempts.md).
Remembering the steps that were open at the rewind would need no word from the caller's thread. But it would also refuse
a consumer that has been told, and skips the new step on purpose.

Last, a get that overlapped an `Unpin` of its step could restore the pin while the handle counted it as ended, so that
destroying the handle left it. The handle now counts as pinned again when the get's plan arrives.

## A repeat reopened a closed stream

`sluice put` opens a writer, puts and detaches. Repeated after `sluice close`, it changed no byte and yet left the stream open, so readers never heard of its end.
The ledger already knew who had reopened a stream, in order to withdraw their opens. A detach now ends that claim too, and the last one closes the stream again.

## Named states, and what was not removed

Four interacting fields said whether a stream was closed. They are now one `Ending` with four states and a table, and a `Phase` says what
readers and admission make of a stream. `Takeovers` holds what a withdrawal puts back.

A withdrawal still does less when the ledger is nearly full, though that is now one rule after each open, and no longer a condition in two.
Charging the record like a lease would make it uniform, but would refuse the restart of the very rank that a full ledger waits for. Having the
client carry the old lease in its withdrawal takes no memory, but misses a `Close` by that writer in between.
