# Another stream's claim held up the step that a reader needed

**Found by:** a model, testing the fixes to admission. The fix of
[node_death_takes_other_streams_room](node_death_takes_other_streams_room.md) had caused it.

**How it showed:** On three nodes of 64 MiB, a stream of 22 MiB steps had an open writer and no step. A reader kept another stream's step of 3 MiB
open, and the put of the next one waited for good, with 4.5 MiB in use. With steps of 16 or of 26 MiB in the first stream, it went in.

**Cause:** Claims were kept apart from the reserve for a lost host whenever they fitted beside one step of the backlog's stream. But a step that is
not its stream's oldest has at least one more beside it. The scenario `idle_streams_claim_no_room.txt` had shown this, when six steps became one,
and was changed to match.

**Fix:** Claims share the reserve for two kinds of step. One follows only steps that readers have open. The other follows its stream's first
unfinished step, which a writer may finish only afterwards, in memory that could never hold it apart from the claims. Any other backlog waits as
before.

Counting two steps in the old condition was rejected, by reasoning. It misses a third stream's steps, and it lets a whole unread backlog into the
reserve, so that a host's loss would block the other stream again.

**Test:** The scenario `a_claim_holds_up_no_step_that_is_needed.txt`, and `test_claim_blocks_second_open_step` in
`tests/bugs/room/test_precautions.py`. `idle_streams_claim_no_room.txt` has its six steps again, which a reader now keeps open.

**Cost:** While such a step is in memory, a host's loss can leave another stream's next step waiting for a release.
