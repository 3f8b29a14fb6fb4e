# Steps that a salvage cannot vouch for

**Superseded.** This was the design of release 0.3.0. Its code and tests are gone, since a salvage now [waits for missing disks](missing-disks.md).

**Problem.** With more disks lost than the parity covers, a salvage dropped every step, and the keepers deleted the spill files. But a
[mistyped or unmounted folder](bugs/wrong_state_dir_destroys_steps.md) looks the same as a destroyed disk.
Serving the steps would be wrong, since the lost entries may have
released, aborted or rewound them.

**Choice.** They stay in the ledger, but no reader gets them. The ledger notes the ids of the missing disks. A node that starts with one of
those says, from its own copy, which of the steps it saw end and who released them. Once the disks that are still missing are within the
cover, the argument for [an ordinary salvage](reboots.md) holds again, and the rest are readable.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Wait for an operator before giving steps up | A salvage is promised to need none |
| Ask the peers where the node's folder used to be, and refuse to start elsewhere | It catches a typo, but not an empty mount point |
| Drop the steps, keep the files, and salvage again from the true copies | It must undo all that the cluster did meanwhile, so the first put to any stream would end the chance for all |
| Compare the returning copy's index with the salvaged one | One entry more on the returning disk, as after any power cut under load, would void every step |
| Keep them outside the live steps | Every sum over a node's room, every drain and every repair would need a second case. As live steps they are lost ones, which all of those know |
| Keep the earlier ones through a rewind | After a real loss of disks nothing would ever free them |

## A wrong turn

An unvouched salvage used to apply the log's uncommitted tail, to narrow what is in doubt. In the staged tests the returning nodes reached a
leader that was about to lose its quorum. Their word and their joins were in that tail, so the second salvage handed the steps back and withheld them again at
once, for disks that had just spoken. The tail is now left out whenever the copy has a step on flash.

## What it rests on

A rewind between the two starts may be known only to the disks of the wrong folders. Then the cluster has been put back, and the steps
return as [they do in that case](trusting-disks.md#a-cluster-that-is-put-back), with their streams in doubt.

## What it left open

- **Steps of 0.1.0 after a reboot** (`upgrade_reboot_drops_flash`). Letting each node's flash vouch was built, and
  [undone](bugs/upgrade_revives_ended_steps.md).
- Steps in the survivors' memory, and streams that no disk in reach knows: see [what no survivor can know](what-no-survivor-knows.md).

Steps that the salvaged copy never knew are [brought by the disks that return](brought-steps.md).

## What it costs

After a real loss of disks, the steps hold their room and keep the cluster from `protected` until their stream is rewound.

## Nodes with no vote

Their copies used to date from their joining. They now write a snapshot when an entry has been due for 1 s, plus a turn for each node before
them: 100 ms, and 250 ms for each MiB of ledger. So the first is never far behind, and the sum of all their writes grows with the logarithm of
their number. Having a stream's first writer wait for every disk would close the last seconds too, but would put the slowest of a thousand
disks on each open, and still say nothing of a node that was down.
