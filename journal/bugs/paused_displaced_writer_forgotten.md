# paused_displaced_writer_forgotten

**Found by** a model, reading the fix of [displaced_writer_dies_unreported](displaced_writer_dies_unreported.md).

**How it showed.** `sluice put` borrowed the rank of a model that was paused for over 2 s. The model resumed, and died before its next put: readers got `not_yet` for ever. Its close during a later borrowing was lost too. No step was lost.

**Cause.** The leader forgot a displaced writer once its lease had lapsed, and a detach forgot one that was already lost.

**Fix.** A silent one is only marked, and gets the rank back whenever it is heard. Having the client claim the rank after a silence was the other option. Its claim could arrive after its own detach, and every outage would bring a command from every rank.

**Test.** `OneRank.IsWatchedAgainIfADisplacedWriterWasOnlyPaused` and `IsClosedByAWriterThatWasPausedDuringAnEarlierBorrowing`.

**Cost.** Dead writers of a detached rank stay in the ledger, at about 300 bytes each, until it is closed or its stream is rewound or goes dormant. A detach keeps only four that are known to be silent. If two live writers of a rank are both paused, the first that is heard keeps it, and the other's close counts only once that one has detached. One that dies in its pause still passes for one that had died before.
