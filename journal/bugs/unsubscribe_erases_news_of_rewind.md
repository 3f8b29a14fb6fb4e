# unsubscribe_erases_news_of_rewind

**Found by** a model, following up a suspicion from reading the code.

**How it showed.** A group that the model declared, and that had also subscribed, unsubscribed after a rewind. It then got steps 2 to 5 a second time, with no error.

**Cause.** Unsubscribing dropped all that the stream knew of a group, unless some step's record declared it, and the rewind had just discarded those. A group that only subscribed, left and returned was not told either.

**Fix.** A group counts as declared if the last declaration named it. Any other that has read steps is kept among the stream's leavers, where rewinds and confirmations still reach it. They are apart from the other groups, so that one which never returns holds up no import, and no rewind.

**Cost.** A stream keeps up to 256 more notes of groups. A program that subscribes under an old name, after a rewind of steps that the name had read, gets `rewound` once.

**Tests.** `test_unsubscribe_erases_news_of_rewind` and `OwedSteps.AGroupThatLeavesAndReturnsIsToldOfARewindOnce`.
