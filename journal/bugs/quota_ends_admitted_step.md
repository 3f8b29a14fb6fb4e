# quota_ends_admitted_step

**Found by** a model, trying to break [the new rules for room](../needed-steps.md). No release had it.

**How it showed.** A model linked with 0.4.0 got `too_large` halfway through a step of 32 KiB puts that its quota had admitted.

**Cause.** I had made a put that passes the cap an error, counting on clients to cut small puts finely. Old clients do not, and none can for puts of a few KiB.

**Fix.** That refusal is gone. A step that has room is finished, as the manual always said.

**Test.** tests/bugs/room/test_quota_ends_admitted_step.py.

**Cost.** Such steps pass their cap.
