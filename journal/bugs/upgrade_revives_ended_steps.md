# upgrade_revives_ended_steps

**Found by** a model, testing a fix of `upgrade_reboot_drops_flash`, which caused it.

**How it showed.** Under 0.1.0 one node died, and the others went on and rewound small steps that were on flash. They were stopped, and their hosts
rebooted. The new release salvaged the dead node's log, and gave readers the discarded steps.

**Cause.** That release kept no ledger on disk, so the fix [withheld](../withheld-steps.md) its evicted steps, and took a node's still having its part
of one for word that the step had not ended. But a spill file lasts until all its steps have ended, and a restart takes back everything in it.

**Fix.** That fix is undone, since a wrong answer is worse than a loss that is reported. Only a file that holds one step alone shows that step to be
live. The store does not say which those are, and a share's size makes one likely but never certain, since spills interleave.

**Test.** None of its own: no step of 0.1.0 outlasts a salvage now, which `test_upgrade_reboot_drops_flash` shows.

**Cost.** `upgrade_reboot_drops_flash` is one of the manual's limits.
