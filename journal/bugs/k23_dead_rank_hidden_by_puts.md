# k23_dead_rank_hidden_by_puts

**Found by** a model, testing the known issues.

**How it showed.** With a fill timeout of 3 s, a reader heard of a dead rank after 20 s, when another rank had finished putting.

**Cause.** Readers were told only of an expired step, and every put restarted that clock.

**Fix.** A step that lacks a lost rank is incomplete to readers at once, and a release then gives it up. It stays `filling`, and so in
memory, while puts arrive. The first version named only the lost ranks, which the history checker rightly refused: the message now names the
missing ones, and then which of them are lost.

**Test.** `FillTimeout.ReportsADeadRankWhileAnotherGoesOnPutting`.

**Cost.** None. A rank that never opened a writer has no lease, and is still judged by the step's silence.
