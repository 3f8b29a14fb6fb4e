# accept_loss_widens_to_every_step

**Found by** a model, testing recovery.

**How it showed.** An operator consented to lose the steps in memory. A second node was silent for a few seconds meanwhile, and every durable step was
discarded, with all disks whole. Likewise, a command that was run while half of the nodes were down gave up the last ones as soon as most had started.

**Cause.** The command added to its consent whichever nodes each later status called missing. A consent named nodes, and not what was given up.

**Fix.** The status says what is at stake: nothing, the steps in memory, or every step. The command consents to what its first answer says, the
coordinator refuses anything worse, and the command then fails. More nodes may still turn out to be missing at the same cost, since the voters are
asked before the rest. A consent lapses 5 s after its command has ended.

**Test.** `test_accept_loss_widens_to_every_step`, and `ConsentTest`.

**Cost.** A script that runs the command before the cluster has judged its loss must now wait for `sluice recover` to name it. The command of 0.4.0
states no limit, and is held only by the rule against giving up many silent nodes.
