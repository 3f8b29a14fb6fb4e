# upgrade_old_release_destroys

**Found by** a model, testing backup and upgrade.

**How it showed.** A cluster of 0.1.0 was upgraded in place and took a put. Started once more with the old program, it came up without a
word, listed only the steps from before the upgrade, and acknowledged a put that destroyed the newer step's fragments.

**Cause.** 0.2.0 appended entries of ledger version 2 to a log whose header and snapshot still said 1. The old program took them for
malformed batches, skipped them, and used their generations again.

**Fix.** The log and the copy on disk have version 2 in their headers, which both earlier releases refuse. A file with the old header counts
as one that cannot be appended to, so it is rewritten before it takes an entry. A reboot takes the log, and 0.1.0 knows nothing of the copy,
so `node.json` also leaves out a field that 0.1.0 requires. I did not make `node.json` unreadable to 0.2.0: its `down` takes an unreadable
record for an empty node, and would delete the copy of the ledger without `--discard`.

**Tests.** `LogFileTest.OfAnEarlierFormatTakesThePresentOneBeforeItTakesAnEntry`, and `test_upgrade_old_release_destroys` on the stores of both releases.

**Cost.** One rewrite of each file at the first start. Old and new nodes cannot run together, so there is no rolling upgrade to 0.3.0.
