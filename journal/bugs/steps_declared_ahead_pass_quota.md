# steps_declared_ahead_pass_quota

**Found by** a model, looking for the programs that still need `puts_per_rank`.

**How it showed.** Four ranks made 300 blocking puts each to five steps, on five real nodes, with a reader that waited until nothing moved. These are the most that the stream held, over its cap.

| Each put | The cap, in steps | In lockstep, or with a rank late or ahead | Declared ahead | That, with the fix that was taken back |
|---|--:|--:|--:|--:|
| 160 bytes | 1.4 | 0.71 | 1.43 | 0.71 |
| | 2.7 | 0.74 | 1.48 | 0.88 |
| 4 KiB | 1.4 | 0.71 | 0.71 | 0.71 |
| | 2.7 | 0.74 | 1.11 | 0.96 |

**Cause.** A step is already priced by the puts of the one before it, and its own promise grows with its puts. But steps that were admitted before the first put kept their low price.
They gave their room back when the cluster ran short, and not when a cap did.

**Fix.** **Still open.** [One was built](../alternatives/later-steps-keep-to-caps.patch), and taken back since it [stopped programs that 0.5.0 finishes](quota_pauses_second_open_step.md).
After a put of a step that has outgrown its price, later steps under a cap that is passed give their room back, furthest ahead first. They are the steps that would yield to a needed one, and wait in line as those do.
Only a put does this. In admission's own pass it could take and return a step's room at every entry, and each return restarts the step's fill timeout.

To be told in place of learning, a writer would have to know its number of puts before its first, and only the program does. That is `puts_per_rank`.

**Test.** `test_steps_declared_ahead_pass_quota`.

**Left to try.** Give the room back once a put waits for it and no release can help. [A step that alone passes its cap](tiny_puts_pass_quota.md) would still do so.
