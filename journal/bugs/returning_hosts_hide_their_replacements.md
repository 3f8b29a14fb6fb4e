# returning_hosts_hide_their_replacements

**Found by** a model, testing the fixes of recovery.

**How it showed.** All hosts booted, two replaced ones first. Their replacements ran with their own folders, but the cluster called those missing, and
advised giving up every step.

**Cause.** Peers knew the holder of an id only by its incarnation, which the reboot had ended. So both processes were heeded, and links stayed with
the first.

**Fix.** Any process with the holder's address or disk counts as the holder against a stranger.

**Test.** `test_returning_hosts_hide_their_replacements`.

**Cost.** None.
