# A backlog kept other streams' room in the reserve for a lost host

**Found by:** a model, testing the core.

**How it showed:** One stream ran ahead until it was held. After a node's death, the other stream's next step got no room. With no fault, the same
happened to a reader that kept one step open until it had the next.

**Cause:** Claims and the reserve were checked separately against the same free bytes. Repair takes the reserve, and a stream's second step may not
use it.

**Fix:** Claims are kept beside the reserve, unless the rest of memory could never hold them. A stream also claims one step beyond those that are
open. For a reader that opens more, see [open_steps_block_next](open_steps_block_next.md).

**Test:** `a_backlog_leaves_claims_beside_the_reserve.txt` among the scenarios, and `tests/bugs/room/test_room_for_other_streams.py`.

**Cost:** With several streams, a backlog in memory is shorter by the others' claims, up to one host's memory. In the scenario of three nodes of 16
MiB with an idle stream of 13 MiB steps, a backlog of 2 MiB steps went from six to one. That also held up a step that a reader needed: see
[claim_blocks_second_open_step](claim_blocks_second_open_step.md).
