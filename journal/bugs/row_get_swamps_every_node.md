# One get took every node far past its memory

**Found by:** two models, one testing the rules and one reproducing what a third had read in the code.

**How it showed:** A 6 MB array was put as 2,500 columns and got as 2,500 rows. The get timed out, and each node of 64 MiB peaked at 1,065 MiB.
Likewise 32 readers of 100,000 boxes took nodes of 96 MiB to 106.

**Cause:** A plan had a match for every pair of wanted and stored box, and was built and queued whole on the control thread.

**Fix:** Plans come in pages of 8,192 matches, which shrink to 128 while a node has plans that readers have yet to take. A bookmark is a place in the
tiling's index, which is the same on every replica, so any node can go on. The client carries out a get of over half a million matches in parts. To
send each stored box once was rejected, since it bounds no single reply, and halving the wanted box because nothing says which axis helps.

**Test:** `tests/unit/client/plan_pages_test.cpp`, and two tests in `tests/bugs/room/test_bounded_work.py`.

**Cost:** A round trip for each page, and one more search of the index. A wanted box takes at most 64 full pages.

**Also reported as:** `k39_get_plans_pass_memory`
