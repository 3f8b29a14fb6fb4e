# crashing_step_cannot_be_released

**Found by** a model, testing the core.

**How it showed.** The manual's `sluice release` for a step that crashes its workers was refused for as long as they were being restarted.

**Cause.** A release with no open was refused while any worker had the step, and each dead worker's successor took it at once.

**Fix.** A caller that has opened nothing may release a step from its second delivery on. The first stays protected, since that release may be a late attempt to give up a step that was incomplete.

**Cost.** A worker that has the step then gets `already_freed`.

**Tests.** `test_crashing_step_cannot_be_released`.
