# closed_files_stay_streams_in_use

**Fixed.**

**Found by** a model, measuring a long launch.

**How it showed.** The close of dated file 1,134 failed, since the ledger had no room for more streams.

**Cause.** A closed file's writer kept its lease, so its stream could not become dormant.

**Fix.** That writer is detached when another stream begins.

**The price.** A file that is opened again needs a new writer.

**Test.** `test_closed_files_stay_streams_in_use`.
