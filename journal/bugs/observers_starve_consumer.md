# observers_starve_consumer

**Found by** a model, testing the client libraries.

**How it showed.** On a slow link, eight observers that kept reading an old step stopped a consumer on their host from getting a newer one, for its whole timeout.

**Cause.** The host's queue went strictly by step, so each new get of the old step passed the waiting one.

**Fix.** A transfer that is a second old counts as being of the oldest step, both in the host's queue and in its client's, so nothing that comes later passes it.

**Test.** `Flow.EverNewTransfersOfAnOlderStepDoNotShutANewerOneOut`, and `test_observers_starve_consumer`.

**Cost.** A late rank's put no longer passes puts of newer steps on its host that began over a second before.
