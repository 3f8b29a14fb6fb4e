# power_cut_loses_founding_notes

**Found by** a model, testing recovery.

**How it showed.** A power cut soon after a start took the notes beside the cluster file. Nodes that came back without their folders then founded a
new cluster in silence.

**Cause.** The notes were synced and renamed, but their folder was not synced.

**Fix.** It is, after each such file is written, and after the note of a good stop is removed.

**Test.** `test_power_cut_loses_founding_notes`.

**Cost.** One more sync for each small file.
