# Searching for needless waits

## The problem

Testers found 25 bugs of room in 0.4.0, while its own search for deadlocks passed. That search drew steps of one size
from up to three ranks, and asked only whether the programs finished.

## What it draws

[`tests/room_search`](../tests/room_search) runs the real ledger and its leader's policies, with nodes that refuse what
does not fit. It draws one to three jobs. Their ranks and readers block, and any of them may nap until all the others
are waiting, which is what makes a late rank or a full backlog likely. The jobs have changing sizes, thousands of ranks
or boxes, packing, open steps, monitors, quotas and crashes. Around them are abandoned declarations, unread closed
streams, deaths, drains and joins.

## What it demands

"Every program finishes" is too much: a step that is larger than any before it may find its room filled by stored bytes.
So there are two demands.

- **No needless wait.** After every entry, no step that readers need waits if it fits beside what is stored, the other
  needed steps, and a step of each other stream. The judge takes its prices from the manual's figures, rounded up, so
  it misses a wait that is only just needless.
- **No deadlock,** in the two thirds of plans whose streams put their largest steps first. This catches what the first
  cannot, which is a backlog that has stored bytes in another stream's floor.

Nor may a node hold more than its memory, or a call get a final error.

## What it found

On the code before the fixes, 737 of 2,000 seeds failed, in 14 s on 8 cores.

| Failure | Seeds |
|---|---|
| A needless wait for room in the ledger | 249 |
| A needless wait for memory | 376 |
| A needless wait under a quota | 23 |
| A deadlock although every duty was met | 82 |
| `too_large` | 6 |
| A node past its memory | 1 |

[Needed steps](needed-steps.md) has the fixes.

## A wrong guess

The first version demanded that a reader which keeps two steps open, and declares nothing, finishes beside sixty unread
closed streams. But each of those has a needed step, so memory does not hold a step of every stream, and only floors are
promised. So I had such a reader declare its window, and a review objected that the undeclared case was then gone.
Those plans now run both ways. Without the window they must finish, or their put must be told to declare `open_steps`.
In 7 of 2,000 seeds [it was not](bugs/one_open_step_gets_no_advice.md).

## 15,000 seeds

Of the first 2,000 seeds, two still failed after those fixes. Of 15,000, 38 did.

| After | Failing seeds |
|---|---|
| [Margins yield](bugs/margin_holds_other_streams_step.md) | 26 of those 38 |
| Floors without margins, [crashed streams](bugs/crashed_stream_of_many_ranks_loses_floor.md), and [skipping at once](bugs/step_short_of_records_skips_nothing.md) | 14 of the 38 |
| [Backlogs fill their windows](bugs/backlog_never_leaves_its_window.md), and margins yield under quotas | 5 of all 15,000 |
| [Steps that can wait leave the others' largest](bugs/second_step_takes_room_under_shared_quota.md) | 2 of all 15,000 |
| But [second steps do not](bugs/one_large_step_takes_window_under_shared_quota.md) | 3 of all 15,000 |

None is a needless wait. In 11748 and 14624, [a returning catalog is counted twice](bugs/returning_catalog_is_counted_twice.md).
In 14156, [a second step deadlocks under a shared quota](bugs/second_step_takes_room_under_shared_quota.md).
