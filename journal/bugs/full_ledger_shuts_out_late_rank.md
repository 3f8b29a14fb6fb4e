# full_ledger_shuts_out_late_rank

**Found by** the simulator, in seeds 42072435 and 42079604.

**How it showed.** With a ledger of 64 KiB that could not grow, a restarted rank could not open its writer: `backpressure` said that the ledger was
full. Its step was the oldest, so nothing was freed, and all ranks waited. Readers were told that the step was incomplete. Nothing was lost.

**Cause.** `MakeRoomForWriter` lets an awaited rank borrow, but not use the room that is kept for the oldest step. Both seeds had a drain and lists of
points that changed at each step. What took the ledger past its budget was not traced.

**Fix.** A rank that the stream's oldest step lacks may borrow for its lease, and then pass the budget by a third of the ledger's own share, as that step's
puts may. To reserve a lease for each participant at admission would charge every step for ranks that nearly always have one.

**Test.** `FullLedger.TakesOnlyTheWritersThatItsOldestStepLacks`. The seeds' histories have shifted since aabbf3b2. Both still fail at that commit, and both
pass once this fix alone is added to it.

**Cost.** None.
