# freed_step_blocks_next_backlog

**Found by** a model, testing admission under pressure.

**How it showed.** After a finely cut step had been read and freed, the next job's backlog stopped at its third step,
with memory and flash all but empty.

**Cause.** The freed step was remembered on a loan that it filled exactly. So the ledger was over seven eighths full,
and that stopped every backlog. A live step of another stream did the same.

**Fix.** A backlog's limits leave out what other streams have borrowed, and it may borrow the rest of its room. When a
step waits for memory, freed steps are forgotten, and the loan that nothing uses is repaid.

**Test.** `test_freed_step_blocks_next_backlog`.

**Cost.** While a step waits for memory, a late repeat of a put to a freed step is more likely to get `already_freed`.
Streams with late ranks keep their freed steps as before.
