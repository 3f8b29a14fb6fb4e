# upgrade_reboot_drops_flash

**A limit: no automatic fix is possible.** Such a start now waits, and deletes nothing.

**Found by** a model, testing upgrades.

**How it shows.** 0.1.0 is stopped, most of its hosts reboot, and a later release starts. The steps on flash are reported lost.

**Cause.** 0.1.0 kept its ledger only in memory, and wrote nothing to disk when it stopped. It would have lost these steps at that reboot itself.

**What was tried.** Letting each node's flash vouch for the survivor's log [gave readers rewound steps](upgrade_revives_ended_steps.md), and was undone.

**Why nothing else can work.** Take two histories. In one, all three nodes stop together. In the other, the survivor stops first, and the other two
acknowledge a rewind and stop before they have deleted a file. After the reboot both leave the same log, records and spill files. Serving the steps
is right in the first and a wrong answer in the second, so they must be reported lost in both. Only an operator may know which it was, and there is no option for saying so.

**A second look,** by another model, agrees. At 08ccc9f the only files that a node syncs are spill files and its settings, a rewind is acknowledged
before any file is deleted, and no log line names a rewind or a release. So nothing on the rebooted hosts tells the two histories apart. If every
host reboots it is worse: no copy of the ledger is left, and a spill file has neither a stream's name nor a declaration. An operator's option would
help only the first case, for one old release, and was not built. It is a [limit in the manual](../rules/nodes.md#from-release-010).

**A third look** agrees too. The surviving log cannot know what a majority did after it stopped, and clean stops leave no mark on disk that could order them.

It also ran the case, which was believed to wait like any other salvage past the parity. With all four hosts rebooted it did. With three it went on unasked, and deleted all 87 spill files: a salvage made an exception for
nodes that never had a ledger on disk, since no folder of theirs could return. But those files are the only copy of the steps, and the other logs may only be in a mistyped memory folder. The exception is deleted.

**Test.** `test_upgrade_reboot_drops_flash` in tests/bugs/upgrade asked that the steps survive. It now asks that the start waits and leaves every spill file, and that an accepted loss gives `data_lost`.
