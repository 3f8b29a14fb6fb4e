# Where the documents disagreed

A model that listed every promise of 0.4.0 found 24 places where the project's aims, the manual and the headers disagreed. Each was
settled by what the code does, from its source and its tests unless a trial is named. Where the code does less than was asked, the
aim stands, and the row says that it falls short.

| | Subject | Outcome |
|--:|---|---|
| 1 | Exact bytes, and rounding | The first promise names `keep_bits` and `convertible`. Both are off unless declared |
| 2 | Mixed steps | A restarted run must now repeat or accept what is there, and the promise says so. **Falls short** for [unnamed copies](bugs/nameless_copies_are_read_before_they_meet.md) |
| 3 | `too_large` for a late rank | Fixed. Undeclared puts of a few KiB [get `backpressure`](bugs/late_ranks_tiny_puts_get_too_large.md) instead, which still **falls short** of keeping their room. Nothing tells the cluster their cost when it admits later steps |
| 4 | `backpressure` before the timeout | It comes after 5 s where only a declared window would help. It is retryable, and the promise names it |
| 5 | The error "within the timeout" | **Falls short** by the seconds that the manual lists, and while there is no quorum. A leader that could not hear a rank [cannot call it dead](leases.md). The reader's own timeout still ends its call |
| 6 | Copies | The table has a get's buffer for conversion |
| 7 | Evicting a step that is being read | The promise is for consumers that have it open. Observers and silent readers read from flash, since [they could hold memory for ever](narrower-promises.md) |
| 8 | Repeats of freed steps | Limits has all exceptions, and the promise names imported steps, whose repeat a trial saw refused. Nothing is duplicated in any of them |
| 9 | Ways to discard a step | Both lists are completed |
| 10 | What a subscriber misses | The promise names `every`, `arrays` and an accepted loss |
| 11 | Steps on flash and a reboot | Only durable ones are promised |
| 12 | Opening a lost step | It opens unless its catalog is lost too. Recovery says both |
| 13 | A released step never comes back | Unless the nodes are restored from a backup, which leaves nothing that knows of the release |
| 14 | A failed `OpenWriter` | It may fence for good. Only the rank's standing is put back, and never its writer, so the internals' row is gone |
| 15 | One client for a rank's writers | It is among the fourth promise's duties |
| 16 | Which small puts are mirrored | Those under 48 KiB between hosts, and under 128 KiB on one, unless room is short |
| 17 | Convertible types | Any real floats. The C header was wrong |
| 18 | A displaced worker's gets | `conflict` or `already_freed`. The header lacked the second |
| 19 | `AcceptLoss` with a quorum | It gives up what 0.3.0 had withheld. Both headers were wrong |
| 20 | Exit code 5 | `work` has it too |
| 21 | A rank that no step named | [It is refused](bugs/unnamed_group_gets_clean_end.md). The header lacked that |
| 22 | Upgrading killed nodes | It keeps their steps, as the tests of killed stores show. SIGTERM is only the advice |
| 23 | An arena that does not fit | It is refused at the start. If others take the room afterwards, the node waits for the rest while it serves |
| 24 | 64 nodes of 256 GB | **Falls short:** never run. The manual calls those figures calculated, and gives the real run's size |

## Narrowed promises

The same list had the promises that had narrowed since 0.3.0. [Another page](narrower-promises.md) has the reasons for most.

| Promise | Outcome |
|---|---|
| An admitted step has room for all its bytes | Holds again: [its bug](bugs/admitted_put_waits_without_flash.md) is fixed |
| A failed abort costs no durable step | Holds again, unless flash stays full |
| A repair keeps within a quota | Holds again: [its bug](bugs/repair_passes_quota.md) is fixed |
| A cluster that began on few hosts comes to cover the loss of one | Restored. The second promise still had the exception, though [the domains now change](only-copies.md#changing-domains) |
| A late rank keeps its room for small puts | Restored down to a few KiB: see 3 above |
| Ranks far ahead leave the ledger's room to late ones; a `Declaration` can be pickled; a rewind refuses a pipe's put | They held, but were on no page. They are back |
| A lost step keeps no node `recovering` | [Its bug](bugs/shedding_node_never_gives_up_lost_step.md) is fixed, and the sentence is back |
| A full cluster's export fits one of the same size | Still narrowed around [an open bug](bugs/import_packs_less.md) |
| A flipped bit is outvoted | Still narrowed where no sound state is left to outvote it. One sound copy [is now enough to stop the cluster](bugs/salvage_guesses_between_two_copies.md) |
| A dead node is declared after 5 s | Still later behind a very deep backlog |
| A repeated put needs no room and sends no bytes; strided slices take at most 8 MiB; 64 data threads fit nodes of 96 MiB | Not checked, and so not restored |
| All others | Unchanged. They follow from decisions, such as to wait for missing folders, to release only by `release()`, or to round on request |

## Review of the limits

Another model judged each argument, by reading.

| Limit | Verdict |
|---|---|
| The error within the timeout (5) | It holds. That is so for time without a leader, since nobody can hear the rank. The reader's own timeout ends its call |
| Silent readers pin nothing (7) | It holds. A dead reader would hold memory for ever |
| Observers pin nothing (7) | A fix is left to try. That reason does not cover a live observer, which could have the same pin of 3 s while it gets |
| A late rank's final `too_large` (3) | It did not hold, and [is fixed](bugs/late_ranks_tiny_puts_get_too_large.md): such a put gets `backpressure` |
| A restored backup revives released steps (13) | It holds. That is so if every node is restored, since no record of the release is left |
