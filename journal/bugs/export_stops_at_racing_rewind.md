# export_stops_at_racing_rewind

**Found by** a model, following other testers' leads.

**How it showed.** A rewind of one stream during an export made it wait out its whole patience, and save nothing.

**Cause.** It listed steps from the status, and then waited to open each.

**Fix.** One request gives a stream's record and its steps as of one entry. Before it opens a step, it asks whether that is still there.

**Test.** `test_export_stops_at_racing_rewind` in tests/bugs/export.

**Cost.** None.
