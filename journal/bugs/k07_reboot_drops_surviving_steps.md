# k07_reboot_drops_surviving_steps

**A limit: the loss is past the parity and is reported, and every fix that was tried makes ordinary releases wait.** One was built and run, and is left out.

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

## A second try, once a salvage waited for the disks

A salvage now [waits](../missing-disks.md) for every living node and enough disks, and takes the furthest state. So it knows whatever any survivor has applied. The hope was that it could then keep every complete
step, a change of one word. [This trial](../trials/surviving_steps.cpp) makes that change. Of nine nodes, the leader and two other voters reboot, with ten steps in memory and 20 seeds a row.

| Before the reboot | Steps that can be read, of 200 | With the change |
|---|---|---|
| Steps of 4 KB are unread | 0 | 160 |
| Steps of 64 KB, in stripes of 8+1, are unread | 0 | 0 |
| Steps of 4 KB are released through a node that survives | 0 | 0 |
| They are released through one of the three | 0 | 0 |
| The same, just after the three were cut off from the rest | 0 | **106 released steps, in 19 seeds** |

So the change is wrong, and no soak was run. In the last row the survivors differ from those of the first only by a moment's silence before the reboot, which any failing rack gives too.

**Why those fixes make releases wait.**

1. When a release is acknowledged, some set of nodes knows of it, in memory. Today that may be three voters, one of which is the gateway.
2. If just those reboot, the rest are as they would be had there been no release. Waiting for more nodes or disks at the salvage adds nothing, since none has heard of it. The reader may have exited.
3. A salvage must act alike in both cases. So it may keep a step after the loss of some nodes only if no release of it can be known to those nodes alone.
4. To keep every step that is still whole, a release must therefore reach a disk, or so many of the step's holders that their loss would destroy it. To keep any at all, it must reach a node beyond some majority of the voters.
   That is a wait in each release, and when such nodes are silent it lasts until they are declared dead.

| Other idea | Why not |
|---|---|
| Keep the steps if the survivors heard the leader until just before | The release may lie in the last round trip, however short that is |
| Never take a voter for a gateway, so that a survivor has applied each release | The gateway may reboot with them, and small clusters have only voters |
| Commit releases on four voters of five | Two voters down would stop all releases, and four rebooted lose the steps again |

A second reader, a model, accepted steps 1 to 3 but not step 4. Survivors need only know that a release may have happened. Holders could remember serving a get, and a salvage could keep
the steps that nobody had opened, so that only a release or abort with no get before it would wait.

## A third try: holders note a get

Before building notes, [a trial](../trials/noted_gets.cpp) asked what perfect ones would give. The salvage keeps every complete step, and a holder that sent bytes in a get counts as
having noted it. Five steps are unread. Five are read, and then released while the leader and two other voters are cut off, which then reboot. Each row has 10 seeds, so 50 steps of each kind.

| Nodes | Steps | Unread ones saved | Released ones that come back with no notes | With notes | Releases that too few holders foresee |
|--:|---|--:|--:|--:|--:|
| 9 | 4 KB, mirrored | 50 | 46 | **10** | **50** |
| 9 | 64 KB, striped | 0 | 0 | 0 | 0 |
| 24 | The same | 35 | 40 | 0 | 0 |
| 24 | The same, of which 400 bytes are read | 35 | 39 | 0 | **50** |

Notes suffice where a reader takes whole stripes. But a get of a mirror, or a thin one, reaches one holder, and that may be one that reboots while the step stays whole. Ten released steps came back so, and
in the last row only luck prevented it. Each such release would have to wait for a disk or a second holder, which is the first try's wait again, on just the small steps that gain most. Sending each get's note to a second
holder moves that wait into the get. Notes must also follow fragments through repair, and outlast a restart. So nothing was built, and no real processes were run.

A second reader, a model, checked this by reading and agrees that notes cannot spare every release a wait, since the one holder that served a get may reboot with the voters. But the trial does not show
that the fix is unsafe: it left out the wait that the design has for such releases, so the ten steps show that the wait is needed. The third row also shows a narrower rule that nobody has tried, which keeps only striped
steps and makes only a thin reader's release wait. So this is a judgement of cost, and no proof that nothing can work.

The gain would be small in any case. With three of nine hosts gone, no stripe of 8+1 is left. So this is one of [the manual's limits](../../docs/recovery.md#salvage).

**Test.** `test_k07_reboot_drops_surviving_steps` in tests/bugs/recovery asked that some step stay readable. It now asks that each is reported lost.
