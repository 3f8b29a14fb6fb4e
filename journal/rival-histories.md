# Two histories with no disk in common

**Superseded.** This was the design of release 0.3.0. Its code and tests are gone, since a salvage now [waits for missing disks](missing-disks.md).

**Problem.** A node that has missed a salvage can make another with wrong folders. Both histories then have acknowledged calls, and their indices say nothing of which came later.
The next salvage took the longer one, and [ended steps came back](bugs/true_folders_undo_what_ended_meanwhile.md).

**Choice.** The longer one still goes on, but takes the other's ends before it serves anything, and puts every stream in doubt. The reigns that both copies list show where they parted.

| Rule | What would go wrong otherwise |
|---|---|
| A salvage fetches the furthest copy of each other era before it proposes | The step would be served until the node had spoken |
| A node keeps the state that a snapshot of another history displaces, and joins only when it has said what ended there | The node that salvages would lose its own copy by fetching the longer, and one that is late would never be asked |
| Only a step that was declared before the sides parted, or under that same leader, can be ended by its number | A rewind would delete steps that were put after it |
| Only a side that went on while it missed disks ends anything | A node that returns to a cluster that was restored from a backup would delete the restored steps |

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Always go on from the side that missed disks, as if the others returned one at a time | A wrong folder that lies under a mount point would outrank years of the true history, at the first start without the mount |
| Let a salvage that misses disks skip many eras | The same, in five lines |
| Withhold all steps until the node has spoken | Readers would get `data_lost` for steps that are kept |
| Order the sides by the hosts' clocks | A clock that is wrong after a power cut would delete steps |

## Which one goes on

One thing does prove an order. If a node reported the longer history on its disk, and that same disk now holds the other, it has left the one for the other.
The salvage then waits for the other's living nodes too, and goes on from it if their disks vouch for it.

## What is left

[Ends of steps that one side never knew](bugs/rewind_beside_true_folders_is_undone.md). Steps that were put on the side that does not go on are lost, and reported.

By reading, the wait for the later history's nodes may name one that has been drained, if no copy in reach knows of that. An empty node with its id ends the wait.
