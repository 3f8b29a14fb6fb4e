# first_close_ends_stream

**Found by** a model, testing the ledger's rules.

**How it showed.** An idle rank opened and closed its writer before any other had opened. A waiting reader got `end_of_stream` before the
first step.

**Cause.** Before the first declaration, and after a rewind, the writers seen so far counted as all of them.

**Fix.** Rank 0 must have closed too, since every step needs it. Keeping the participants across a rewind was not used: a smaller restart
would never end.

**Test.** The scenario `an_idle_rank_does_not_end_the_stream`.

**Cost.** A stream with no step, whose rank 0 never opened, needs `CloseStream`.
