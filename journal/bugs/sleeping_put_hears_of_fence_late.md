# sleeping_put_hears_of_fence_late

**Found by** a model, testing release 0.4.0.

**How it showed.** A put that waits for room hears up to 20 s late that its rank was taken over, and so holds up the new
writer. Trigger: over a thousand puts wait at one gateway, several of them from one client for one step, and one of
those ranks is opened elsewhere.

**Cause.** `kAllAskAfter` in src/client/turned_away.cpp. All but one of a client's puts that were turned away from a
step sleep, and only room wakes them.

**Fix.** **Still open.** No fix has been tried.

**Test.** `test_sleeping_put_hears_of_fence_late`, which is expected to fail.
