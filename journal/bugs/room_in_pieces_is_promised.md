# room_in_pieces_is_promised

**Found by** a model, soaking the simulator, and then shown on real nodes.

**How it showed.** With `--max-fragment 1MiB` on three live nodes of 64 MiB, a step of 40.5 MiB was admitted, and its put got `backpressure` for ever.

**Cause.** Admission adds up free bytes, but what is left of a node when it refuses a fragment is of no use. The eightieth of each arena that is never promised covers that only
for fragments of the default size. The simulator's seeds had shown it, and were first put down to its tiny nodes.

**Fix.** That slack is at least one fragment of the largest size.

**Test.** `test_room_in_pieces_is_promised`.

**Cost.** None with the defaults. With fragments of 1 MiB, nodes of 64 MiB hold 2.4% less. The simulator sizes its nodes by the steps that they hold, so most seeds now have larger ones.
