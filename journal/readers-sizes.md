# Readers say their size

## The problem

Each rank of a group reads its part of a step, and the parts go by the size of its job. Release 0.5.0 was told that size only by
scripts and subscribers. For all others it guessed from the order of calls: a new reader was a restart into the larger job, and a
wait was a sign that an old rank ran on. Each guess had a second history with the same calls. Four bugs were open, two of which
freed a part unread, and the other two came from the fixes of earlier guesses.

| History | 0.5.0 | Now |
|---|---|---|
| An old rank releases the backlog after the model has declared the larger group | In doubt until it showed that it ran on | Counts, among the old job's releases only |
| An old rank starts late | Taken for its successor | Says its size |
| The old job reaches a step of the larger group | Released it for its successor | `conflict` |
| Ranks are added, and the old ones run on | Kept their releases, and could hold a full stream | They open new readers, and read unfinished steps again |
| The group shrinks | The backlog waited until the lost ranks were retired | The smaller job takes it over |
| An export | Left out releases that were in doubt | Has all, with their size |

`tests/unit/core/group_ranks_test.cpp` has the ledger's side of these, and a seeded history of 20,000 calls of three sizes.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| A set of releases for each size | Any whole job frees the step, and nothing is dealt anew. But pins, give-ups, retirements, news and exports all go by one set. And a reader that says `ranks=1` by mistake would free a whole backlog |
| Deal the backlog anew when the model declares another size | As 0.5.0 did. It stops an old job that could have finished, a discarded declaration must be undone, and an import's declarations would void the releases that it has just brought |
| Deal it anew for any reader's size | Two jobs would void each other's releases for ever |
| **Deal it anew when a reader begins with the group's present size** | Chosen. The model and the reader must agree, so only one size can take over. A discarded declaration has changed nothing |

The price: a reader that states no size is refused as soon as its group has had two, also on its old backlog. A job that begins
before the model has declared its size gets `conflict` at the old backlog, and must open its readers again.

`Resizing`, `EarlierReleases`, `runs_on`, the gateway's watch for waiting ranks and the second size in each release are gone.
`group_ranks`, `group_sizes`, `read_marks` and `subscribed_ranks` went from 504 lines to about 400, though they took in the check of stated
sizes and the rule for scripts below. `subscribed_ranks` stays: a client that has subscribed has told its size, and programs that
rely on that must go on working.

`sluice archive` reads whole steps as rank 0, and retires the other ranks that a model declares for its parts. The first version
refused it there, so it states that it reads whole steps, which is right in any size.

An upgrade voids the releases that 0.5.0 held in doubt, so those ranks read again. A group whose sizes changed before the upgrade,
with no trace left in its stream, counts as having had one. So does one that has dropped out of a stream's last 256 groups.

## One owner

A program notices a second reader by the steps that its consumer has read. A script could not, since each of its commands is
a new reader. Now the stream keeps one flag for a consumer as which a script has opened a step: a program has read since. The script's `next`
then fails until `sluice confirm`. A script that hands over on purpose makes the same calls, so it is told too.

At first a program went by the highest such step, and so [missed a second reader below it](bugs/second_reader_takes_lower_steps.md). Only the last of these was built.

| Option | Verdict |
|---|---|
| An owner's token for each consumer | Tokens differ between ranks, so the ledger needs room for each reader. A dead predecessor's late release must not fence, also across a salvage, which turns indices back. And it would fence a program that hands the numbers of its steps to a pool, whose readers release them |
| A count of releases | A reader cannot know its own exactly, since a release may fail after it has taken effect. Any slack hides a second reader |
| The set of all steps that were read | Uneven numbers make it grow, for each rank. Cut to a bound, it loses the very low steps that matter |
| Only the releases below the highest | A reader that holds step 4 open has set no mark yet. With open steps counted, every reader that opens ahead needs a record of its own |
| **The last four steps, shown to whoever pushes one out** | Chosen |

One foreign step is proof enough, so the record need only last until the first reader's next call. `Next` shows it the marks, and so does each of its releases, which might push one out. Four leave room for
lost answers. The marks name no reader and no index, so ranks in step share them, and a salvage changes nothing. A new reader inherits them, and the steps that its predecessors have open.
A gateway may be behind, so its refusal only makes the reader ask the ledger.

**Cost.** Up to four numbers in each `Next` and in each release's answer. A reader keeps 1,024 runs of the steps that it has had, and beyond that takes the lowest gaps for its own.
A program that iterates, and has a second reader release a step that the first never had, is now fenced at any number, where it was only above its highest.
