# A backlog took the room of a reader's third open step

**Found by:** a model, testing the core.

**How it showed:** With no flash, a reader kept two steps open, another stream's backlog filled memory, and the put of the third step waited for good.
A third of memory was free.

**Cause:** A backlog leaves one step beyond those that are open when it is admitted. The next one counted as a backlog itself, and so could not have
the reserve for a lost host. The ledger's own memory had the same rule.

**Fix:** The step after those that are open may use the reserve, if it would fit without it but for the backlogs, and if repair does not await it. Its
records may go as far as a first unfinished step's. A stream also remembers how many steps one consumer has had open at once, and backlogs leave that
many.

A first need for more than the reserve still waits. No rule can foresee it: see [room for what nobody has declared](../undeclared-needs.md).

**Test:** The scenario `a_reader_may_keep_several_steps_open.txt`, `Promise.AndTheStepAfterThoseThatAreOpen`, and
`test_a_reader_that_keeps_two_steps_open_gets_a_third` in `tests/bugs/room/test_kept_room.py`.

**Cost:** While such a step has the reserve, the repair of a lost host waits for a release. After a consumer has had many steps open, other streams'
backlogs in memory are up to half as long.
