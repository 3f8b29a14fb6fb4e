# import_moves_subscribers_first_step

**Found by** a model, testing consumer groups.

**How it showed.** A group subscribed from step 0 before an import, and got only steps 4 and 5.

**Cause.** The import replaced the subscriber's first step with the export's, even a later one.

**Fix.** It never passes a first step that was stated.

**Test.** `test_import_moves_subscribers_first_step`.

**Cost.** None.
