# chain_of_copies_counts_twice

**Fixed.** **Found by** a model, by reading. Shown only for the count of votes, and not on running nodes.

**How it showed.** Of five voters, B had copied a damaged A, and C had copied B. With B dead, A and C counted as two witnesses, and outvoted a sound voter.

**Cause.** A vote names only its nearest source, [for a reason](../copies-as-witnesses.md#when-it-ends), and B's vote was the link.

**Fix.** A witness whose chain of sources leads to a silent node or a plain copy may be kin to any other. It stands for its state, but adds no second witness to it.
That does not hold where all voters but the silent source agree, since nobody else can then be outvoted. Without that exception, two of three voters no longer mended each other from their disks
(`CopyOfOne.IsStillAWitnessOfLaterDamage`).
Naming all sources would be exact, but needs a new head in the copy on disk for a state that lasts only until the next full verdict.

**Cost.** Such a witness and one sound voter now tie with a damaged one, until another voter returns or the copies on disk settle it.

**Test.** `HashVotes.AChainOfCopiesIsOneWitnessWithoutItsMiddle`.
