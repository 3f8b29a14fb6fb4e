# forgotten_group_returns_as_new

**Fixed.** It was what remained of [old_script_runs_on](old_script_runs_on.md), and lost data in the same way: an old job released steps that the new one had not read.

**How it showed.** A group's old size was kept only in the note of its leaving. A group that subscribed with another size counted as new, and its callers had to state nothing, in four cases. The last two were found by reading the first fix again.

- More than 64 groups had left since.
- The stream had been exported and imported.
- A step had declared the group since it left, which drops that note.
- Only steps had declared the group before, and the last of them was forgotten.

Two calls of an old job were also unchecked. Its `sluice confirm` took the news of a rewind that the new job had been shown but had not acted on. Its release of a step that the group had given up
counted as the new rank's, which then passed the step over without being told.

**The missing rule.** What a stream no longer knows exactly, it must not take for "never". `GroupSizes` has one number for each group that ever subscribed, apart from the notes of leavers, and nothing is ever removed from it.
After 256 groups the rest share one entry, so a new group may be asked for its size needlessly, but none is missed. Exports carry the record, and an import merges it. The ledger checks the size of a script's confirmation,
and of a release before it counts it as told.

| Option | Why not |
|---|---|
| Keep every leaver | Monitors that name their groups by process id would fill the ledger |
| Export the leavers | An import keeps a leaver away, so a later export in which it is back would lose its steps |
| One shared entry for all that were forgotten | After one import, a single past monitor would make every new analysis state its size |
| A caller that states nothing is taken for one rank | It needs no memory at all. But every reader of a subscription with several ranks would have to change, and so could no longer be an unchanged program that a job script subscribes |
| Check a library's own confirmation too | Its open was checked when it took the news. A refusal would also stay in its client's queue, and fail the new readers that it opens |

**Limits.** A stream that `sluice forget` or an accepted loss has removed begins anew, as one in a new cluster does. Where steps declare a group, the model may change its size and readers state nothing, as in 0.3.0.

**Tests.** `GroupSizes.*` in the ledger's unit tests, of which eight failed before and the ninth is the control, and `test_old_script_confirms_for_new`.
