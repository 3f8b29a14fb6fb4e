# displaced_writer_loses_steps_silently

**Found by** a model, testing slow state folders.

**How it showed.** A second process took the model's rank and closed the stream. The model put on while the nodes' folders hung. After a reboot
its step was gone, and readers got a clean end.

**Cause.** Only the opening of a writer waited until the disks knew that a closed stream was in use again. A put can reopen it too.

**Fix.** A gateway grants no room until the stream's last reopening is on disk. Holding the step back in admission would have shown as a lack of room.

**Test.** `DisksTest.APutThatReopensItsStreamWaitsForTheDisks`.

**Cost.** One sync for such a put. Others find it done, since their writers waited for it.
