# long_held_step_cannot_be_imported

**Fixed. It lost data.**

**Found by** a model, testing export.

**How it shows.** A step stayed unread while 10,000 unevenly numbered ones were freed. Its export succeeded, and no import would put it.

**Cause.** To bound its memory, the ledger counts the oldest gaps among freed steps as freed, and did so for a live step too.

**Fix.** It spares the steps that are live or still to be imported. Stopping at the oldest live step would have let one held step make the record grow without
bound. An older export is put right as it is read.

**The price.** Up to four more notes for each live step.

**Tests.** `tests/bugs/backup/test_long_held_step_cannot_be_imported.py`.
