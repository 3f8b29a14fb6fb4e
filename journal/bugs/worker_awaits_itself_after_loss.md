# worker_awaits_itself_after_loss

**Found by** a model, testing the nodes and their recovery.

**How it showed.** After a reboot that lost a step, a lone worker with a kept step open got `not_yet` for good in place of the stream's end, since
"another worker" had yet to release that step.

**Cause.** `LearnOfLoss` marks the open as doubted, and nothing clears that for a worker, so `NextToTake` does not count the pin as its own.

**Fix.** **Open.** Nothing was tried. Whether a pin is the applicant's should go by the pin.

**Test.** `test_worker_awaits_itself_after_loss`, which is expected to fail.

**Cost.** None.
