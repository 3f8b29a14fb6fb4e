# Room for what nobody has declared

Since then, programs can declare these needs, and no rank is held for a late one: see [windows.md](windows.md).

Admission keeps room for needs that it can see. Four deadlocks with no flash came from needs that it could not: a reader's third open step, a stream
that only a reader had named, an import's larger step, and a late rank's small puts. Each was shown on real processes by a test that waited for good.

## Why no rule covers every program

Take two programs on one cluster. The first puts ten steps of `ocean` before it reads any, and they just fit. The second puts the same ten, and then
keeps five steps of `ice` open. Up to the tenth put they make the same calls. A rule that admits it stalls the second, since an acknowledged step cannot
be dropped. A rule that holds it stalls the first. With today's calls, only flash or a queue limit resolves that. A way to declare open steps and small puts would too.

The hold for a late rank has such a pair too. A large step is followed by a small one, and rank 0 has sealed the first. If rank 1 is a process that
will make small puts, rank 0 must wait. If it is a process that waits for rank 0 to finish both steps, rank 0 must not.

A second look asked whether a hold could give way once everything is stalled on it. It cannot tell that: a rank that waits at a barrier for the held one
and a rank that is slow send the same renewals. And the two mistakes differ. A put that is held is undone by nothing, and goes in once the late ranks
come. A put that is let in cannot be taken back. So the hold stays wherever both programs of a pair could be served by some rule.

The first pair could be settled for the second program by admitting no backlog at all without flash. Nothing less does it, since a reader may keep
any number of steps open, and a stream that nobody has opened may need all of memory. That would stop the model whenever analysis is one step behind.

So each rule below uses a sign that does tell the programs apart, and gives way where it is only a guess.

| Need | Sign | Rule |
|---|---|---|
| The step after the open ones | All earlier steps are pinned | It may use the reserve for a lost host, as an oldest step may |
| Many open steps | One consumer has had that many before | They are claimed, out of half of the spare memory |
| A stream with no writer | A reader waits for it | Its claim does not lapse. If its size is unknown, it is left one of the backlog's steps |
| An import's larger step | The export lists it | It is claimed |
| A late rank's small puts | Nothing shows that an early rank's program serves it | Early ranks wait, as far as the step could still be declared at that size, unless two have had their turn |
| Small puts in a first step | No rank has sealed it | Other streams' backlogs leave room for them |

## Options that were rejected

Only the first was built.

| Option | Why not |
|---|---|
| Hold early ranks only for a late rank whose writer is open | A rank that starts late has none, and [lost its room](bugs/unopened_late_rank_loses_room.md) |
| Give the reserve only to a step that a reader has pinned | A program that puts and reads in one thread never gets as far as the pin |
| Give it to every step after an open one | Most readers have a step open most of the time, so one stream with large steps would never keep a reserve |
| Claim as many steps as are open in all | The ranks of a large group are spread over several steps, and need none of them at once |
| Claim a consumer's most steps with no cap | One look at a whole backlog, as xarray takes, would shut every other backlog out for good |
| End the hold at the late step's fill timeout | Every rank that takes its turn would wait that long, and a rank that is really late would lose its room |
| Go only by whether the mirrored parts could fit at all | As ranks seal, there comes one at which they just could |
| Let idle streams' claims share the reserve, as 0.2.0 did | A script's stream is idle between any two commands, and a host's loss would then take its room |
