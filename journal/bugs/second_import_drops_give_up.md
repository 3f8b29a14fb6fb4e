# second_import_drops_give_up

**Found by** a model, following a lead on exports of one attempt.

**How it showed.** A stream was exported and imported. In the old cluster one rank then gave a step up, and the stream was exported and imported again.
Both commands exited with 0. The group's other rank went on to the next step, and never got `incomplete`.

**Cause.** Exports of one attempt share a source. `CheckPromisesKept` took the second for a repeat, whose news the stream already had.

**Fix.** A repeat is refused, like any other import whose news would be lost, if it owes news of a given-up step whose number the stream has not used.

**Test.** `test_second_import_drops_give_up`.

**Cost.** Such an import now needs a new cluster, or `--skip-gaps`. If the new cluster has itself freed a step of that number, the news is still dropped.
