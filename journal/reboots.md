# Surviving a reboot of most or all hosts

**Partly superseded** by [withheld-steps.md](withheld-steps.md): past the parity a salvage now withholds steps, and nodes with no vote keep up.

**Problem.** The ledger lived only in `/dev/shm`. When every host rebooted, the nodes founded an empty cluster under the old id, and
running clients carried on: a reader saw steps 0, 5, 6, 7 and a clean end, and half of an array read back as fill values. When most
voters rebooted, the [salvage](salvage.md) dropped every step, also those that were whole on flash, because a lost entry might have
ended any of them.

**Choice.** Each node keeps a copy of the ledger on disk, written behind the commits. The few changes that a reboot must not undo wait
until the ledger itself has recorded them on the disks of more failure domains than may be lost. A salvage then keeps exactly the
complete steps that were sent to flash. Eras are drawn at random, so that a cluster with no disk left still knows an old client.

## What waits for a disk

| Change | Who waits | What would go wrong otherwise |
|---|---|---|
| A complete step is sent to flash | Its eviction | The step leaves memory, and no disk knows where its fragments are |
| Such a step is released or aborted | The caller | It comes back, and is archived twice |
| A rewind, or a retirement | The caller | An old attempt's steps come back beside the new one's |
| A stream that was closed or unknown comes into use | The writers that open it | After a reboot the stream looks unused, and nobody is told |
| A stream's first step out of order | That step's admission, once in the stream's life | The first step in doubt is too high, and `Next` passes over a late step |
| A stream names a consumer group for the first time | Releases, until it is on disk | The group is not told of the rewind that follows a reboot, and archives steps twice |
| A consumer confirms that it has been told of a rewind or a loss | Releases, until it is on disk | It is told of the rewind again, and discards results of steps that never come again |

A put, and the release of a step that stayed in memory, wait for nothing. Syncing is done on a thread of its own.

## Options

Only the chosen one was built. The others fell to an argument, which is given in place of a number.

| Option | Verdict |
|---|---|
| Sync the Raft log, as most systems do | A sync on every put's path, on a folder that is often Lustre. It would also keep records of steps whose bytes a reboot takes anyway |
| Put each step's record beside its fragments on flash | It says that a step exists, but not that it has ended. Tombstones on every node would cost a sync on each for each release, and streams would still be forgotten |
| Have the leader gather the disks' progress outside the log | Eviction is decided by the pure ledger, so the progress has to be an entry in any case |
| Keep steps that are still in some nodes' memory | A lost entry may have ended them, and only a sync on every release would rule that out |
| Only a marker on disk that the cluster once held data | It ends the silence, but keeps nothing |

## Who writes, and what is proven

Voters append each second, and at once when an entry is due. Any other node writes one snapshot when it has none, so that it can say
later that its disk is intact, and steps in if an entry has been due for 2 s. With 1,000 nodes on one shared folder, five files grow.

A node that comes back with less than it had written is [*forgetful*](trusting-disks.md). An entry counts as on disk once `parity + 1`
domains report it, so if at most `parity` domains are forgetful, the furthest copy has it. Otherwise the salvage keeps no step, as before.
Reports from nodes that are declared dead are ignored, since a salvage does not wait for those.

Every change of membership is due too, though nobody waits for it. A node's stale copy therefore names voters whose own copies name
their successors, and the salvage follows that chain before it asks for grants. That replaced the file `ledger.seen`.

## Eras

An era used to be the next multiple of 2^44, and a new cluster began at 0. So a cluster that had lost every disk took an old handle's
epoch for its own. An epoch is now 40 random bits and the stream's attempt. Each salvage adds a random amount, so the eras of one founding
form a range, and one comparison says whether the disks vouch for all that came after a handle's era. If they do, a step that the handle
has open and that was kept can still be read and released. If not, the handle's first command puts its stream in doubt for everyone.

Maps carry the era too. A client used to keep the map with the higher version, and so went on dialling the old data ports.

## The log in memory

- Zeros or a torn record at the end lose only that end. A bad record with whole ones after it still counts as no log, since a log that
  lacks acknowledged entries passes for a slow node's. A read error now stops the node, where it used to count as no log.
- A deleted memory folder is made again. If its file system is full, the node removes its log and votes from memory: its next process
  comes back empty, which the group survives, and never with a log that lacks a promise.
- With `--memory-dir` on a real disk, a power cut shortens every log alike, and nothing would notice. A note beside the log names the
  kernel's boot id, and a log that another boot left unfinished is removed. A clean stop syncs the log and removes the note.

## What it costs

`sluice bench` on an otherwise idle 32-core EPYC virtual machine, at the commit before (`945c367`) and after (`259de7d`), in five
alternations. Medians, with ranges.

| Workload | Before | After |
|---|---|---|
| `many`, GB/s | 6.30 (6.17 to 6.95) | 6.58 (6.21 to 6.81) |
| `ocean`, GB/s | 4.52 (4.32 to 4.73) | 4.47 (4.06 to 4.74) |
| `bulk`, GB/s | 8.99 (8.38 to 9.19) | 8.89 (8.51 to 9.04) |
| `tiny`, steps/s | 192 (140 to 201) | 197 (161 to 219) |

No median fell by more than 1.1%, which is well inside the spread. None of these workloads spills, and the disk was local. The waits in
the table above each cost one sync and one more entry, and were not timed on a shared file system.

## Real power loss

Five virtual machines ran a node each at `3dba2a6`, with `--memory 64MiB --flash 1GiB`. A sixth put steps of 3 MiB from the command line,
kept a backlog on flash, and released or aborted evicted steps at random. All five lost power four times in 75 s: their processes died,
their unsynced writes were dropped, and their memory folders were deleted. After each cut, the client read every unreleased step.

| Outcome, summed over the four cuts | Steps |
|---|---|
| Kept, with the right bytes | 58 |
| Had left memory, and was not kept | 0 |
| Was not on flash, and was reported `data_lost` | 78 |
| Had been ended, and stayed ended | 131 |
| Had been ended, and came back | 0 |

The writer was told `data_lost` each time, about 4 s after the cut, of which 1 s was the outage and 2 s the wait before a salvage.

As a control, one run made `fsync` do nothing. Its client failed to read an evicted step and had not finished 30 s later. The nodes' logs
were not kept, so that does not show which of the missing syncs mattered.

## Wrong turns

- The first draft let a node with a failing disk report an entry as "on disk" by deleting its copy, so that a full quota would stop
  nothing. Evictions then went ahead on the word of nodes that had stored nothing. Now they wait, and the error says why.
- The first draft applied the log's uncommitted tail before keeping steps. A deposed leader's tail can send a step to flash that the true
  history released from memory, with no wait. The tail is now used only when no step is kept.
- A handle from before the reboot released a kept step with success and no effect, as was right while no step was ever kept. The step then
  came twice. A staged test and 31 of 3,000 simulator seeds showed this and its twin, a get that called the kept step lost.
- A reader from before the reboot was told that a closed stream had lost everything from step 0, when all of it was kept. The simulator
  found it once in 3,000 seeds. Such a reader now moves to the new era without a word.
- Consumer groups were first noted on disk only with the second's entries. A test passed or failed by whether the group had got there,
  since a forgotten group is owed no word of the rewind that follows.
- A node reported its disk only once it had caught up with the last entry due. With slow disks and a steady run of such entries it never
  had, so nothing that waited was answered until other nodes stepped in. A test meant for something else, that those nodes stay out while
  the voters' disks are only slow, showed it. Each finished write is now reported.
- Only the caller of a release waited for the disks. If it was killed meanwhile, its successor's `Next` saw the release and went on to the next step. After a
  reboot the release was gone, and the earlier step came after the later one. Seeds 3459 and 10633 showed it. A new reader's first `Next` now waits
  too. Making every `Next` wait would have been simpler, but would stop running readers whenever the disks hang.
- A salvage's era was in use before it was on disk. A second power cut then salvaged the same copies again, into another random era at the
  same index. In seed 19766 a reader's handle was from the higher of the two, so a kept step read as `data_lost`. In seed 19038 a node whose
  join had been lost, and that kept its power, applied the second era's entries to the first one's snapshot. Readers now wait until the era's first entry is on disk, and
  the salvage [waits for its ballot](trusting-disks.md#one-start-for-each-era). The price is that kept steps cannot be read after a reboot while the nodes'
  folders are full.

## A second reboot that is no news

The history check failed now and then, once in 14 runs of `--seed 3 --seconds 1 --disaster-seconds 50 --nodes 3` and once in CI. Both records show the
same calls. A reader is told `data_lost`. The hosts reboot again before the stream is rewound. After the rewind the reader gets `rewound`, where the rule
wanted a second `data_lost`.

The rule was wrong. From a salvage until its rewind a stream refuses every put, and holds only steps on flash. A salvage that the disks vouch for
keeps those, so the second one cost the stream nothing, and the reader's first step in doubt was still right. The rule asked for word of every disaster.

| Suspect | Ruled out by |
|---|---|
| A cancelled `Next` just before had swallowed the news | `ASecondRebootIsNewsOnlyIfTheStreamHadGoneOn` gives the same answers with no cancellation |
| The rule's guess at the era of a `data_lost` | In CI's record, the reader's era ended before the last disaster began, whatever the guess |
| Wrong bytes, which 27 further violations in CI's record suggested | The rule did not take in an answer that it rejected, so it compared each later get with an earlier step. With only that changed, the record has one violation, and every get has the bytes that were put |

The rule now excuses a disaster only if the reader needs no word of an earlier one, the stream has taken no rewind since, and the disks were spared.
