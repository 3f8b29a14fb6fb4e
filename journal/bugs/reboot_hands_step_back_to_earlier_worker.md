# reboot_hands_step_back_to_earlier_worker

**Found by** a model, checking its record of calls against the promises.

**How it showed.** All hosts rebooted just after a worker had taken a durable step that another had dropped. Its get then failed with `conflict`,
though no other worker had the step.

**Cause.** The ledger's copy had the first worker's claim, and any claim with another token passed for a later one.

**Fix.** A get's pin says when its open last had the step, which the client already sent. If that is after the claim's last pin and before the
salvage, the claim goes to the get. Letting any get take a claim from before a salvage would have let a displaced worker take the step back.

**Test.** `test_reboot_hands_step_back_to_earlier_worker`.

**Cost.** One more number in a pin's entry.
