# rolling_restart_gives_one_host_the_votes

**Found by** a model, testing recovery.

**How it showed.** Nodes were restarted in turn while their disks were full, and one host came to have two of three votes. Its reboot lost
acknowledged steps.

**Cause.** Four votes on two hosts could become three if a third host was fit, though none of its nodes could be seated before the disks listed it.

**Fix.** They do so only if a node of a third host can be given a vote at once. The restarted voter otherwise stays `recovering`, which holds the
operator up.

**Test.** `test_rolling_restart_gives_one_host_the_votes`.

**Cost.** None.
