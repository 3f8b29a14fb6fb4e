# release_for_dead_consumer_gives_up_whole_step

**Found by** a model, reading the rules of releases.

**How it showed.** A consumer died of `incomplete`, and the step then completed. An operator's `sluice release` for the dead consumer gave the step up for its whole group, so it was freed unread.

**Cause.** The ledger remembers who was told, because a script that gives a step up does so in a new process. It cannot tell that script from the operator.

**Fix.** Such a release of a complete step is refused until the consumer has opened it. Taking it as a plain release would let a script skip its part of a step that the other ranks read.

**Cost.** A script of a group of several ranks gets `conflict` a little earlier than before: once the step is complete, and not once another rank has opened it.

**Tests.** `test_release_for_dead_consumer_gives_up_whole_step`.
