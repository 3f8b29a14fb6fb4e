# returning_host_ousts_its_replacement

**Found by** a model, testing the nodes and their recovery.

**How it showed.** Two replaced hosts booted again a few seconds before their switch. At the next change of leader their nodes joined in the places of
the live ones, which exited with 0, and every step gave `data_lost`.

**Cause.** A node asked once, for a second, whether its id was free. After that a `Join` replaced whichever process had the id, and peers kept one
address for each id, which the last caller set.

**Fix.** The ledger refuses a process with another address and another disk until the holder is declared dead. Peers ignore such a stranger while they
hear the holder, and tell it once both have run side by side. It then exits, and says where the holder is. See [namesakes](../namesakes.md).

**Test.** `test_returning_host_ousts_its_replacement`.

**Cost.** An empty replacement at a new address waits until its predecessor is declared dead, which is at most 5 s after that stopped, and peers heed
it after 2.5 s. A restart at the same address, or with the same folder, waits for nothing.
