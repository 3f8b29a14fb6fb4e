# A needed step waits only for stored bytes and floors

**Problem.** [Windows](windows.md) kept streams apart, but testers still found a dozen programs that stalled, or got `too_large`, beside empty memory. Each report
proposed a fix, and most of those would have stalled another program. No rule serves [every program](undeclared-needs.md), since stored bytes cannot be taken back. Empty room can.

**Choice.** The windows stay, with four rules on top. [The manual](rules/room.md#what-a-needed-step-takes) has their order.

| Rule | Failing seeds of the independent search |
|---|---|
| Before | 737 of 2,000 |
| Empty room yields to a needed step, guesses never hold one, and small puts are made cheap | 405 of 2,000 |
| And streams keep floors, and a stream under way may count on the reserve | 149 of 1,000 |
| And running floors go before newcomers | 141 of 1,000 |

All but 6 of those 141 had a full ledger, which is the matter of its loans. The first three rules were built together, so their separate gains are not known.

## A paused step waits in line

Steps could already lose their room in a shortfall, and keep their puts. I meant to reuse that. But such a step resumes as soon as anything is free, with no look at grants or quotas, so it would have
gone straight into other streams' windows. A paused step is instead admitted again by the ordinary rule, at the price of what it has yet to store.

Its stored bytes must not count as filling its stream's window while an earlier step waits. Otherwise thirty steps with one rank's part each would look like a full window, and a backlog would take the room of the oldest.

Pausing also made a new deadlock, which I found by trying to break it. The stream that took the room goes idle and keeps its floor. The paused step is larger than those before it, and the rest of memory holds its own later steps,
which only it can unblock. So a needed paused step may take as much of other floors as those later steps have stored.

## Nothing is taken in vain

A trial swaps the promises out of the state's sums, asks whether the step fits, and swaps them back. A binary search then finds the fewest that must go. Revoking and restoring would have woken every waiting put at every entry.
Thousands of steps may wait, so they share one trial deal, and only a step that passes it gets its own.

## Small puts

| Option | Result |
|---|---|
| Hold early ranks for an absent one, as 0.3.0 did | Not built again. It stalls ranks that take turns, which look the same |
| Always stripe small puts at full width | Not built. It makes up to nine messages of two, also where memory is plentiful |
| Do so once promises exceed free memory | Not built. The forecast falls with each cheap put, so the step would end with nothing to spare on uneven nodes |
| Do so once the rest, if mirrored, would not fit beside the reserve and other windows | Chosen. `Promise.ElseItMustDeclareThem` then found none of its 20 cases to refuse, and had to be given pieces of 4 KiB |

Under a cap it is done whenever a step outruns its reservation, since what a cap has left takes a walk over all its steps.

## What I got wrong

- I first kept the reserve from a second step that could never fit beside it, as before. That is a needless wait if the reader keeps the first step open, and the ledger cannot tell whether it will. Such a stream now uses the reserve while a step is open. A host's loss then costs no data, but repair waits for that release.
- Leaving a step for each stream of unknown size was not enough: [the first members' second steps took it](bugs/early_writers_share_one_window.md). Leaving it always would cost every large stream its second step beside a few idle writers. So second steps leave it only as far as backlogs hold memory.
- I let only sizes that a stream had put before count on the reserve. The search then ended a model whose first large step came after a drain. Any step of a stream that has completed one may now.
- Narrower stripes broke repair on hosts of 2, 2, 2, 2, 1 and 1 nodes. The sums said that the survivors could hold 214 MiB. But clients deal around a ring, so many stripes lay on the four large hosts, and only the small ones could take their fragments. A margin of an eighth, or 187 MiB, failed 3 runs of 3, with the small nodes full and the large at 21 of 27 MiB. Backlogs there now stop where the smallest hosts alone could take a lost one's part.
- I took any step that expired with no put for abandoned. Seed 170 of the search had a running model that was merely slow to put, and unread streams took its floor. A stream with a live writer and a completed step now keeps it.
- I added up guesses and crashed streams' floors with no bound. A tester showed within minutes that [idle writers](bugs/idle_writers_forbid_any_backlog.md) or [crashed members](bugs/crashed_streams_keep_empty_memory.md) could then keep all of an empty memory.

## What stays a limit

- Margins [yield only to floors](bugs/margin_holds_other_streams_step.md), or under a quota.
- Unread streams without number take the reserve and undeclared second steps. Each of their steps is a first step, and a program whose reader needs them all makes the same calls.
- Repair waits for a release where memory and flash are really full.
- A step whose put timed out stays in line, since nothing tells a producer that skipped it from one that will try again. Later steps' errors say to abort it.
