# no_room_to_repair_on_tiny_host

**Found by** a model, fixing [no_room_to_repair_on_uneven_hosts](no_room_to_repair_on_uneven_hosts.md), which left this case out.

**How it showed.** Three hosts and a fourth with a tenth of their memory lost a large one behind a full backlog, and stayed unprotected until steps were released.

**Cause.** Stripes grew wider for the tiny host as for any other, so after a loss each of them needed it. Admission then kept no room for repair, since that would
have left next to none for a backlog.

**Fix.** Stripes are only as wide as lets the survivors of the largest host hold over a quarter of what they could in mirrors. The ledger gives clients that width
with the map, and admission always keeps the room for repair. The two choices before were to limit every backlog to the tiny host's size, or to keep no room.

**Test.** `RepairRoom.IsKeptByStripesThatCanDoWithoutSuchAHost`, and `test_no_room_to_repair_on_tiny_host`.

**Cost.** Such a cluster has the parity overhead and the largest step that it would have without the tiny host, and three hosts with a tiny fourth use mirrors.
Steps that an earlier release striped keep their width.

**Later.** A backlog could always hold four steps, or a stream could not have gone on, and a small host might not hold its parts of those: `test_no_room_to_repair_large_steps`.
Now [a window](../windows.md) lets the stream go on, and a backlog has no such floor. Repair can still wait for a release if a small host cannot hold its parts of the windows themselves.

Before that, a limit of two steps was built and run. It repaired that test's steps of 64 MiB, but not steps of 96 MiB, and beside a small host it held a writer to two steps in memory where three fit, which failed
`RepairRoom.OnASmallHostLeavesRoomForLargeStepsToFollowOneAnother`. It only moves the bound, so it stayed out.
