# `status` did not say that puts waited for the ledger

**Found by:** a model, following up leads.

**How it showed:** 262 unread streams filled the ledger. A writer blocked, and `status` showed mostly free memory and no waiting step.

**Cause:** A refused declaration leaves no step to explain.

**Fix:** `status` asks whether any stream's next step would be refused if it were like its newest, or a new stream nearly so. If so, it gives the
ledger's use and its largest holders, as `ledger_full` in `--json`.

**Test:** `Promise.AndTheStepAfterThoseThatAreOpen`, and `test_full_ledger_not_in_status` in `tests/bugs/room/test_kept_room.py`.

**Cost:** None.
