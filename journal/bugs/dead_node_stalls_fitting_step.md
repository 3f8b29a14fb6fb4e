# A step that fitted waited while a node was dead

**Found by:** a model, testing the core.

**How it showed:** On five nodes with one dead, a step that took 273 of 346 MiB was said to need 366.

**Cause:** A reservation allows for one more loss, and did so again after that loss.

**Fix:** A step that could never have that much is admitted without the precaution.

**Test:** `test_dead_node_stalls_fitting_step` in `tests/bugs/room/test_room_for_other_streams.py`.

**Cost:** If a second node falls silent meanwhile, such a step's puts may wait for it.
