# one_open_step_gets_no_advice

**Found by** the search for needless waits, once it drew undeclared windows beside unread closed streams again.

**How it showed.** A reader kept each step until it had the next, and unread streams had filled memory. The model waited, and its `backpressure` did
not say what to declare.

**Cause.** The advice was given only when two steps were open, since it ends the put after 5 s, and one open step is what any slow reader has.

**Fix.** The put still waits until its timeout. Its reason now names `open_steps`, and so does `sluice status`.

**Test.** `test_one_unforeseen_open_step_is_told_what_to_declare`, and seeds 231 and 249 of the search.

**Cost.** A slow reader's model gets the same sentence, which begins with "if".
