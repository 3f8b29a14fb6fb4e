# What a surviving log shows

**Problem.** `recover --gone` [dropped 40 of 50 steps](bugs/gone_minority_drops_logged_steps.md) that both survivors had in their logs. A restarted voter's state is its copy on disk,
up to a second old, until a leader says how far the log is committed. With voters gone, no leader comes.

**Two cases, two rules.**

| Gone | Rule | Steps forgotten, before and after |
|---|---|---|
| A minority, counting voters that came back empty | They count as empty, and the group is refounded. All who answer give up their seats, so the named ones could not commit even if they ran. Every committed entry is in some surviving log | 40 of 50; none, and none in doubt |
| Most | A salvage, as before. But each record of the log now has the last index that its node knew to be committed, and a voter with no leader applies that much | 39 of 40; none |

| Option for the second | Verdict |
|---|---|
| Apply the whole of the longest log | A deposed leader's tail is of another history. [Rejected before](gone-for-good.md), for the same reason |
| Store the node's applied index | The feed can apply past a stale tail of the log, so that index does not vouch for the log's own entries |
| Apply the marked entries only in the salvage | The status of a restarted node would still be old, so `recover` would [name too few steps](bugs/recover_understates_loss.md) |
| **Mark each record, and apply at the first poll without a leader** | Chosen. The mark rides on appends that are made anyway. One more record at the next tick covers the last entry |

A voter that is killed within a tick of its last commit lacks the mark for that entry. If no survivor has it, its step is among the later ones that `recover` says are lost.

**A trap beside it.** Raising the format of the ledger's copy to 6 made every copy of 0.6.0 unreadable, since the code took "outdated" to mean the layout of format 4. Only the test that reboots
a recording of 0.6.0 showed it: with its memory, a node never reads its copy. Readers of record files now ask for the version that they mean.
