# ranks_conflict_while_clash_is_restarted

**Open.** **Found by** a model, trying a lead.

**How it shows.** Two unnamed copies have clashed and ended, and the model is started again with no rewind. Its second rank puts before the last has opened, and gets `conflict`. Nothing is lost or mixed.

**Cause.** A clash lasts until each of its ranks has been opened again, and a put that is not safe in it is refused at once.

**Why it stays.** Such a put could wait instead, once its own rank has left the clash. That was not tried.

**What to do.** Rewind the stream, as the error says, or repeat the put once all ranks have opened.

**Test.** `test_ranks_conflict_while_clash_is_restarted`, which is expected to fail.
