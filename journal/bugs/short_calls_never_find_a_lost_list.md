# short_calls_never_find_a_lost_list

**Found by** the simulator.

**How it showed.** A step had lost more than its parity, with some of its 28 tables of index lists. A reader whose calls had 500 ms was told
`unavailable` for ever, and never `data_lost`.

**Cause.** The search for the lost tables halves them, and each failed fetch took 150 ms. [An earlier fix](lost_lists_never_reported.md) kept the
tables found lost from one call to the next, but no call got as far as the first of them.

**Fix.** The client also keeps which fetches failed, and a repeated call skips those. So a call needs time for one failed fetch only.

**Test.** Seed 789 of the simulator, which is among those of the test `simulator`. A change to the draws may move it.

**Cost.** None while nothing is lost.
