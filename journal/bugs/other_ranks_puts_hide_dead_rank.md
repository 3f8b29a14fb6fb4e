# other_ranks_puts_hide_dead_rank

**Found by** a model, testing writers.

**How it showed.** A script put part of a step and died. While another rank went on putting, readers were never told.

**Cause.** A step had one clock, which every put started again. Only a lease gave a rank a clock of its own.

**Fix.** The leader times each rank that has begun the step or has closed. When one runs out, the ledger notes that rank as late, and only its own return undoes that. [The design](../fill-clocks.md#a-clock-for-each-rank) has the other options.

**Cost.** A rank that pauses within a step for longer than the fill timeout is reported even while others put, so ranks that take turns may need a longer one. The leader keeps an entry for each rank that has begun a step and not sealed it.

**Tests.** `test_other_ranks_puts_hide_dead_rank`, `FillTimeout.ReportsAScriptThatStopsWhileAnotherRankGoesOnPutting` and its neighbours.
