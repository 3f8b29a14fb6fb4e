# waiting_opens_keep_their_boxes

**Found by** a model, testing the limits. 0.5.0 has it too.

**How it showed.** 1,000 readers of 250 arrays waited at one gateway, and took a node of 64 MiB to 75 MiB.

**Cause.** An open brings the boxes of its reader's last get, 36 KiB here, and kept them while it waited. Every call was
taken to need 2 KiB.

**Fix.** The `CallRoom` counts the boxes and the sets of steps of opens, gets and checks of lists by their size. As it
fills, opens lose their hints, then large calls lose their patience, and at last those that would wait are asked to try again.

**Test.** tests/bugs/limits/test_waiting_opens_keep_their_boxes.py, and `CallRoom` in tests/unit/node.

**Cost.** A reader whose hint was dropped makes one more round trip for its get.
