# k25_hung_flash

**Found by** a model, from reading the code, and reproduced by another with a paused FUSE mount.

**How it showed.** With one device of five hung, gets of evicted steps timed out although parity had every byte. Nothing was
rebuilt, and a drain never ended.

**Cause.** A hang only changed the status. Reads stayed queued, and the node went on answering pings.

**Fix.** After 10 s the store fails queued reads, new ones and the one that is inside the device. The keeper counts no copy on
that flash, so it rebuilds or [sheds](../shedding.md) them. The copies are kept, and count again if the device answers.

**Test.** `test_k25_hung_flash`, `BadDevice` in the store's tests, and `BadDeviceTest`.

**Cost.** A get still waits for those first 10 s.
