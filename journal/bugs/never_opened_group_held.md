# never_opened_group_held

Also `waiting_group_held_by_other`.

**Found by** a model, testing flash.

**How it showed.** With slow flash, puts were held until nearly their timeout for a group that had never opened a step, and for a
group on a break while another waited for the held step.

**Cause.** Any freed step counted as a sign of life of every group. And a waiting reader counted only if it had yet to release the
oldest step itself.

**Fix.** Each group is judged by its own progress. A waiting reader whose group is done with the oldest step gives the others 3 s
to free it. With no such grace, a quick group beside a slower one would send every step through slow flash.

**Test.** `AWaitingReader.DoesNotExcuseAGroupThatHasNeverCome`, and `test_waiting_group_held_by_other`.

**Cost.** A group that takes over 3 s a step, beside one that waits, now reads its backlog from flash however slow that is.
