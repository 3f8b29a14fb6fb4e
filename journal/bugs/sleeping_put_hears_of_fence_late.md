# sleeping_put_hears_of_fence_late

**Found by** a model, testing release 0.4.0.

**How it showed.** A put that waits for room hears up to 20 s late that its rank was taken over, and so holds up the new
writer. Trigger: over a thousand puts wait at one gateway, several of them from one client for one step, and one of
those ranks is opened elsewhere.

**Cause.** `kAllAskAfter` in src/client/writing/turned_away.cpp. All but one of a client's puts that were turned away from a
step sleep, and only room wakes them.

**Fix.** The stream notes when an open last took a rank from a writer that had not ended. While puts sleep, their client
asks for that every 2 s, and wakes them if it is later than their refusals.

Naming it in the refusal would need no call. But the one put that goes on asking may find a place at the gateway, and then
hears nothing either.

**Cost.** One log entry every 2 s for each client and step with sleeping puts. Programs must be linked again.

**Test.** `test_sleeping_put_hears_of_fence_late`.
