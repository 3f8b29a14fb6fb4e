# ranks_conflict_while_clash_is_restarted

**Found by** a model, trying a lead.

**How it shows.** Two unnamed copies have clashed and ended, and the model is started again with no rewind. Its second rank puts before the last has opened, and gets `conflict`. Nothing is lost or mixed.

**Cause.** A clash lasts until each of its ranks has been opened again, and a put that is not safe in it is refused at once.

**Fix.** In 0.6.0, [a run is named, and not guessed](../named-writers.md). A stream keeps no record of a clash any more.

**Tests.** `test_ranks_conflict_while_clash_is_restarted`.
