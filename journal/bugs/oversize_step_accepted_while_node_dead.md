# A step that could never fit was accepted while a node was dead

**Found by:** a model, testing the store.

**How it showed:** Its puts got `backpressure` for ever, and it held up every other stream's backlog.

**Cause:** The check of size was skipped while any node was dead.

**Fix:** Size is judged by the stripes of the whole cluster. An oldest step that the live nodes could never hold waits without holding others up.

**Test:** `test_oversize_step_accepted_while_node_dead` in `tests/bugs/room/test_kept_room.py`.

**Cost:** None.
