# A copy is no witness

**Problem.** A voter that has copied a damaged ledger must not side with it. It did in two ways: if it [lost its note](bugs/copy_without_its_note_breaks_tie.md),
and if the two agreed once while the third voter was dead, which made the copy an original. The third then returned, replayed that verdict, and gave
up the only sound state. A staged test found one more way: a verdict on a round from before the copy also cleared the mark.

## Where the mark is

It is in the copy on disk, with the state that it describes. The note stays, for the parties to a tie.

| Option | Verdict |
|---|---|
| Mark the log too | Not needed: taking the snapshot in its own log already counts as copying |
| Write the whole copy again when the mark changes | Built, and failed `Tie.IsSettledByTheCopiesOnDisk`. That write comes from memory up to a second after the verdict, so it can put new damage on disk |
| **A head after each append** | Chosen |

## When it ends

| Option | Verdict |
|---|---|
| Keep it until a second original agrees | After a salvage all are copies, so it would never end. And a copy is a true witness of any damage that comes later, which is what mends two voters from their disks |
| **It becomes an original that names the node which confirmed it** | Chosen. The two count as one while they agree, until a second witness or every voter has agreed too |

No other witness yields to such a verdict. It stops answering, gets its vote, and the tie goes its usual way. In a tie, a node that differs from the
one that it names is independent from then on, and one that agrees is a plain copy again.

**Wrong guesses.**

- With one witness, a verdict first came only as the next round began. So an idle cluster with a dead voter compared for ever, three entries a second.
  Such a verdict now comes at once, and the round stays open for a late vote.
- A vote first named the root of a chain of copies. If the sound node was that root, its two descendants both became independent, and outvoted it.
  Naming the nearest [lost the link when that one died](bugs/chain_of_copies_counts_twice.md).

**Cost.** If it is the returning third that is damaged, it used to be mended, and now ties. Its copy on disk or an operator settles that.

**Left.** A third that returns too late for the log must take a snapshot, and then no sound state is left to compare.
