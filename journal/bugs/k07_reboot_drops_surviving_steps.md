# k07_reboot_drops_surviving_steps

**Open. A fix was built and run, and is left out.**

**Found by** a model, testing the known losses.

**How it shows.** Three of five voters reboot, in a cluster of nine. Small steps that the other nodes hold whole are reported lost.

**Cause.** The lost entries [may have released any step in memory](../what-no-survivor-knows.md#steps-in-the-survivors-memory), so a salvage keeps none.

**What was built** is in [a patch](../trials/witnesses-of-a-release.patch) on `e11fefb`. Up to 2 × parity + 1 of a step's holders are its witnesses. Nobody is told of its release or abort
until all but the parity of them have said through the log that they applied it, or until it is on disk. A salvage keeps a complete step if fewer than that many witnesses have restarted.
A step whose fragments have moved is not kept, so its release waits until the move is on disk.

In the simulator, with nine nodes and 10 seeds. The column without the wait has 2 seeds:

| | Without the wait | With it |
|---|---|---|
| Steps of 4 KB that can be read after the reboot, of 10 | | 7, where there are none today |
| The same for steps of 32 KB, in stripes of 8+1 | | 0 |
| One release | 0.46 ms | 0.72 to 0.79 ms |
| Entries for ten opens and releases | 30 | 48 to 58 |
| The longest release, when three nodes with no vote have just lost power | under 1 ms | 4.5 s |
| Releases that fail after 20 s, with one node long dead and every ledger folder full | 0 of 60 | 60 of 60 |

**Why it is left out.**

- The last row breaks the promise that the release of a step in memory never waits for a disk, under a fault that the parity covers. Witnesses that are fixed in the step's record
  would mend that row, and a turn to the disks after a short silence the one before. Neither was built.
- It could not be shown safe. 2,500 seeds and 372 staged tests pass with it. But the same 2,500 seeds also pass with the wait taken out and the steps still kept, which is wrong.
  So no seed loses a release of a step that this rule keeps, and the soak proves nothing. A mistake here gives a released step twice, where today a loss is reported.

**Test.** `test_k07_reboot_drops_surviving_steps` in tests/bugs/recovery, which is expected to fail.
