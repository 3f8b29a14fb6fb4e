# What earlier releases added and mended

[The changelog](../CHANGELOG.md) has their upgrade steps, and what they may have lost or got wrong, in short. This is the rest, as each release listed it, and then [those lists in full](#as-the-changelog-had-them).

## 0.5.0

### Other fixes

#### Nodes and recovery

- Spill files stay until their step's end is on disk, so a failed abort, rewind or release costs no durable step.
- A node writes a deleted arena back by itself, and follows mounts afterwards.
- Folders of an earlier founding are kept apart and never deleted, a restored backup opens, and a stale node no longer stops a healthy cluster's writers.
- With consent, one folder of another history costs no durable step.
- A write error that is reported only at `close`, a power cut soon after a start, and a passing error of `stat` no longer cost steps or the news of their loss.
- A node that finds damage in its memory checks all of it. Repair ends after a spill file was cut short, or a node with failed flash died, and a lost step is called lost.
- Nodes start again after their hosts were renamed, and serve if all come back under one host name.
- A voter keeps its log in its state folder while its memory folder is full, and stops voting if both are.
- A node replaces its damaged copy of the ledger, starts on a full state disk after a good stop, and refuses a stale copy of its folder that a mount has put over the true one.
- Restarts in turn never give one host most votes, and a cluster that a removal has left with two nodes survives a restart.
- A step that is all holes becomes durable with its backlog, and a lost step that everyone has released no longer keeps the cluster unprotected.
- After a reboot, a dead monitor's old step is lost only to that monitor, a finished stream with `keep_newest` stays finished, and a group whose only steps were lost gets the stream's end.
- A node does not move to a device that is too small for its spill files. A boot on devices whose loss was accepted no longer disowns the true folders.
- A worker that starts while the state folders are full no longer holds up releases.
- Clients and nodes cope with a slow name server, a name whose first address is silent, a card that has lost its link, its address or its large packets, and crossed failures of cards on one switch.
- Many small gets from one host no longer choke its link.
- A node restarts if its port was taken, waits for its network, and cannot spoil `cluster.json` with a link-local card.
- Nodes that `srun` starts from an interactive shell take their own ids.
- A wrong key always gives `denied`.
- After a stop and a reboot, readers no longer get `data_lost` for steps that they had just released.
- After a reboot, a worker keeps a durable step that another had dropped.
- A new client no longer gives up on a slow node while the others in the cluster file refuse connections.
- Without a quorum, `sluice status` no longer now and then shows a returned node as down, or omits what the cluster waits for.
- A waiting `sluice drain` no longer claims that wide stripes hold it up.
- While ledgers differ, `sluice status` advises stopping a node only once that costs no step.
- A node's first message and the leader's pulses have checksums. A damaged one could cause a false `data_lost`, or make a node reload its ledger.
- A node whose power failed during the founding gives up its device with an accepted loss.
- `sluice status` no longer says "0 of 0 nodes are up" while nodes wait for their folders.
- A drain keeps the access list of `cluster.json`. Dropping it shut out the users that it named, and could let the file's group in, so check that file with `getfacl`.

#### Room and memory

- A step that readers need waits only for stored bytes and for one step, or the declared window, of each other stream. A rank that runs ahead, an idle stream, or a step that was declared and never put no longer deadlocks a model. The rank that is ahead may be paused, and keeps its puts.
- A late rank's small puts no longer get `too_large`. Undeclared ones of a few KiB get `backpressure` if later steps are in their way, so abort those.
- A stream keeps the room for its next step through a crash, after a small step, and beside many unread streams. Each member of an ensemble that has opened its writer has room for a first step.
- Adding smaller nodes, or draining one, no longer ends a running model. A drain is refused if the other nodes lack the memory or flash for it.
- A quota no longer stalls a stream in an empty cluster, and repair no longer takes a stream past it. A declared window starts while a node is down.
- An admitted put no longer stalls on uneven or slow nodes, and repair no longer waits for a step that cannot fit.
- Nodes stay within `--memory` when a lagging reader or an observer opens a finely cut step, when a node is alone on its host, when free memory lies between small fragments, when a full node restarts, and in [most](../README.md#known-issues) upgrades.
- A reader that is catching up is no longer locked out by the records of a step that it has released.
- A model of thousands of ranks fills its declared window, and slow monitors no longer stop it.
- A late rank with many boxes finishes its step. It gets `too_large` only if an empty cluster could not track its boxes.
- Another stream's backlog leaves the memory that a finely cut stream borrows, and one stream's borrowed records no longer stop another's backlog.
- The nodes keep a mesh's directory while later steps fill the ledger, and gets that begin together on one client fetch the lists once.
- Nodes on several cards of one machine share its memory by default, even if the cards' names are unlike the machine's.
- Nodes no longer pass `--memory` when they restart after a step of very many boxes was freed and its memory filled again.
- Two streams no longer deadlock after a drain if a step of each only just fits, nor when a backlog would take the room of another stream's largest step.
- A backlog with a monitor, or with steps numbered in tens, no longer grows past the room that backlogs may have.
- A put that waits behind a single open step names `open_steps` in its `backpressure`.
- On flash slower than 2.5 MiB/s, the background check no longer holds a reader up for seconds.

#### Readers and writers

- Readers get `incomplete` for a stopped rank while its client puts to another stream, for a dead script while other ranks put, and for a closed rank whose step waits behind a queue limit.
- Ranks are no longer called late because they wait for one that a full stream holds up, because the last job crashed, or because a later step has a shorter fill timeout.
- A rank that a Slurm job's script restarts, and ranks that initialize MPI with no launcher, are no longer taken for second copies of the model.
- `any_of` reports an incomplete step again after each fill timeout, as `Next` does.
- Monitors no longer stall a model through a retired rank, a closed stream, `keep_newest`, an unfinished step or a full ledger, nor make an ADIOS2 `Open` throw for steps that they have not begun.
- No step stays with a worker that lacks it after an abandoned call, a late get or a reboot. `sluice release` ends a step that keeps crashing its workers.
- `any_of` works over thousands of streams, and no longer deadlocks with a late step.
- Restarts of the nodes no longer restart a dead rank's fill timeout, and repeated elections no longer hold a restarted rank.
- A rank is not called late because its gateway is cut off, or because it pauses after `backpressure`.
- A put that times out behind one that lacks room gets `backpressure`. A repeated `unsubscribe` succeeds. `Next` stays fast when another handle releases the steps.
- A put that waits behind a thousand others gets `fenced` within 2 s.
- A rank that hangs within a step is reported even while a non-blocking put of its own waits in another stream.
- A put that repeats the last one's pieces but adds `every` is refused.
- Python's `AnyOf.reader` names the right reader when one fails.

#### Archives and exports

- A refused `sluice archive` changes nothing, and `--replace` removes rows only once a new step fits. It accepts a restart at a step that the folder lacks.
- Rows keep their numbers while they are taken back, a finished archive is whole after a power cut, and a purged chunk is reported instead of being made anew.
- An archive lists the steps that were aborted after it saved them in the attribute `sluice_aborted_steps`.
- Exports carry quotas, which an import sets unless the new cluster has its own. A step that was held behind thousands of gaps can be imported, also from older exports. A part of an export fails without part 0 if any of the stream's record is unsaved. `export` and `prune` lock their folder across hosts.

#### Imports and restores

- A restore passes over steps that were released since the backup or that no group took, keeps retirements, closes a closed stream again, and discards no put that races with it.
- An import keeps a subscriber's stated first step and a group's deliveries, and does not count a retired rank as having read.
- After a reboot, repeating an abort or a retirement that had taken effect succeeds.
- A repeated import heeds `--keep-open`, a half-filled last step no longer leaves a closed stream open, and narrower terms from before an import apply to its steps.

#### Values, languages and recipes

- An archive of an ADIOS2 stream no longer stops when a variable or attribute comes or goes. Its log keeps NaN and infinite attributes.
- The ADIOS2 plugin no longer crashes a model at its exit, or on a NaN value under floating-point traps.
- Fortran's `open_writer` works under `-fno-realloc-lhs`, and a signalling NaN may be a fill value. `wait` reports a refused start, and a released step keeps its number.
- A failed early put can be retried after its `with` block. Python's steps compare by identity.
- `pthread_cancel` of a waiting thread no longer hangs its client.
- `sluice work` no longer depends on how its parent treats SIGCHLD, and its command is stopped at a file size limit.
- An archive notices a damaged row in a chunk that it goes on with, and refuses a vast array that is nearly all holes instead of running out of memory.
- An ADIOS2 reader can get a mesh with very many holes.
- Built with Clang, a put no longer trips floating-point traps.
- Over 512 clients of one host wait their turn, and no longer choke its link.
- A put or get over a very slow link is not cut off, or timed out by default, while its bytes move.
- A waiting get reads repaired fragments from their new nodes.
- A call that times out in its own host's queue no longer blames a healthy node.
- The Tidewater example's analysis can be started again after a rewind to step 0, or after one of its ranks has finished.

## 0.4.0

### New for models

- Puts are [packed](../docs/precision.md#packing) without loss when the link is the limit or a backlog builds up. They stay packed in
  memory and on flash.
- An array of floats may keep [less precision](../docs/precision.md), through `keep_bits` or by storing or reading float64
  as float32.
- A non-blocking put can [give its arrays back early](../docs/early-puts.md), by packing a copy into a buffer. The ADIOS2
  engine packs its copy too, while the link is the limit.
- Each stream has a [window](../docs/admission.md) of memory that no other stream can take, so one stopped reader no longer
  stops other streams.
- Arrays may be [`float16`, `bfloat16` or `bool`](../docs/element-types.md). Python puts from CPU tensors, and reads into
  them, through DLPack.
- Writers may give their stream's `first_step`, so that a new stream is not taken for a lost one after an accepted loss.

### New for analysis

- A group can [subscribe](../docs/subscriptions.md) to a running stream, change its number of ranks, or leave. It may take
  only some steps, and with `max_lag` it skips steps rather than stall the model.
- [`sluice archive`](../docs/archive.md) writes a stream, or its means, minima and maxima, into one compressed Zarr store.
  It follows rewinds, may be killed, and can be shared among hosts.
- [Workers](../docs/workers.md) share out a stream's steps, and take over those of a worker that dies. `sluice work` runs a
  command for each step. One call can wait for any of many streams.
- [Strided gets and scattered points](../docs/thin-reads.md) move only their own bytes, and `to_xarray(isel=...)` takes
  lists. The nodes compute an array's minimum, maximum and mean, which `sluice stats` prints.
- In Python, a whole step can be pickled for a process pool.
- There are new examples of daily means, a pool of workers, and [an ensemble with assimilation](../docs/ensembles.md), and
  a page of [recipes](../docs/slurm.md#saving-steps-at-the-time-limit).

### New for operators

- [`sluice history`](../docs/stalls.md#why-a-step-was-slow) says where the time of recent steps went, and `sluice ls` lists
  streams and arrays.
- [`sluice quota`](../docs/admission.md#quotas) caps the memory and flash of a stream, or of all streams with a prefix.
- Nodes and clients use [every network card](../docs/networks.md) that `--interface` lists, and go on when one fails.
- `sluice node --advertise` serves nodes behind NAT or in containers. A node that cannot be called says why within
  seconds, as does `sluice status`. After 10 s, `sluice wait` says what it is waiting for.
- Nodes may start [before their devices are mounted](../docs/cluster.md#devices-that-are-mounted-late), and go on by
  themselves once they are.
- `sluice recover --accept-loss` goes on without missing disks for good. It also ends the wait for a silent voter.
- `sluice import --restore` rewinds by itself and puts lost or rewound steps back, and `sluice prune` deletes rewound
  ones. Exports are compressed.
- `sluice status` says whether each step is `durable`, which means that it would survive a reboot of every host. Its
  JSON also gains `missing_nodes`, `keeps_lost_files` and each node's `folder_trouble`.
- The [metrics](../docs/cluster.md#metrics) gain histograms of each step's times, each group's lag, `sluice_ledger_bytes`
  and `sluice_catalogs`.
- `mpiexec`, Flux and PBS give a node its id. The job scripts ask for cores, and a node that is bound to one or two says
  so.
- The nodes that start together on a host share one default memory, and leave running programs what they have.
- `sluice bench` takes `--values land|sea|noise|ramps`, and reports `first_stall_ms` and `packing_ratio`. With
  `reuse_memory`, a workload's step may be larger than its ranks' memory.
- The ADIOS2 plugin's build refuses ADIOS2 2.13, and says so.

### Shorter waits

- A large put takes more threads while it is on its way, which shortens the first step of a host with few ranks.
- Nodes and clients enlarge their table of file descriptors as they start, which shortens the first step. A program that
  already has threads may take some tens of milliseconds longer to connect.
- A small stream's puts and gets no longer wait behind a large step from the same host. Flow control now also works on
  slow links, and on hosts whose cores are busy.
- A put that your timeout cut off goes on from there if you repeat it within 30 s.
- On Linux 6.15 or later, lost packets are sent again after 20 ms instead of 200, which helps when many hosts send to
  few nodes.
- Between hosts, puts of 48 to 192 KiB need less parity. One of 80 KiB takes 1.35 times its size instead of twice.
- On a mesh, a reader fetches only what touches its own cells, and the nodes share the check for overlaps.
- A [hand-off of up to 8 KiB](../docs/coupling.md) takes six fewer messages in series.
- A client's puts that wait for the same step's room share one request.
- A [deep backlog](../docs/limits.md#the-ledgers-memory) of many ranks no longer fills the ledger, or delays noticing a dead node. A
  backlog of small steps can grow until memory is full.
- A [large node](older-figures.md#full-nodes) serves while it allocates its memory, and a restarted one while it verifies it.
- All nodes share the repair of one that returns empty, and `repaired_bytes` counts on the node that did the work. Above
  16 nodes, large puts are spread so that repair uses all links, and more pairs of nodes therefore share a stripe.
  Planning a repair no longer delays calls.

### Other fixes

- A running rank is no longer called lost because its gateway nodes are silent or cut off. In return, while nodes are
  silent or dead, a dead rank is reported 0.5 s late, or
  [later in a very large job](rules/calls.md#leases-while-nodes-are-down).
- A running rank is no longer called lost while the thread that works on its call is held up, as on a crowded core.
- A put that waits for room on a busy link ends as `backpressure` instead of `unavailable`.
- A large put no longer stalls beside free flash after a step has left the memory of only some nodes.
- Readers that wait for a step can no longer fill a small ledger, so that the step or its writer is refused for good.
- A reader that calls again for a step that a rewind cut off waits half a second, and not a whole fill timeout.
- A command that cannot get through says why on standard error within about 10 s. C++ has
  `ClientOptions::on_obstacle`.
- In a metric's label, a backslash before an `x` is now written `\x5c`, so that no two names share a label.
- A get of a step that is freed, aborted or rewound meanwhile says so at once, even while a node is silent.
- Readers and `status` say when a rewind has cut off an unfinished step, and no longer advise a restart that cannot
  work.
- A consumer is told of a rewind once, whichever of its readers calls next.
- `next`, `get`, `put` and `release` wait at most 1 s past `--wait` for a silent cluster, instead of 3 s.
- A Python reader's or observer's iterator stops only at the end of the stream, and can be used again after a timeout or
  a rewind.
- `xarray.DataArray` takes a variable with unnamed axes, and `mock.create_autospec` works on steps and variables.
- Under NumPy 2, xarray masks a float32 array whose `_FillValue` or `missing_value` is a float64 such as `1e20`.
- Attributes that are NaN or infinite stay numbers in an export.
- A repair or a drain tries every node that could take a fragment. If those are all full, they pass other fragments on
  to make room for the repair.
- A drain begins while the model runs, even with two parities on four nodes. Removing a dead node no longer stalls a
  step that had room.
- A node that returns to a cluster that was restored from a backup can no longer stop it for good.
- A node restarts even when `/dev/shm` is full.
- Nodes that restart with new addresses are still found through their shared folder, and a shared folder on NFS no
  longer delays a start by a minute.

## 0.2.0

### New

- [Index lists](../docs/index-lists.md) put and get an unstructured mesh's cells in any order, in every language.
- [Observers](../docs/observers.md) read steps without holding them up, and `keep_newest` keeps one for them.
- Steps can have [attributes and shared arrays](../docs/attributes.md). Dask and lazy xarray read variables, also in other processes.
- [ADIOS2 2.12 programs](../docs/adios2.md) run without being rebuilt, through a plugin.
- [`sluice export`](../docs/export.md) saves unreleased steps as a Zarr store, and `sluice import` puts them into another cluster. Hosts may share either, with `--part`.
- `sluice clean` lists or removes what dead clusters left on a host, and `sluice node --discard-on-exit` leaves nothing at a job's end.
- Steps and `status` show their attempt, and `status` names the streams that hold the room which a put waits for.
- `Writer::AwaitRoom` waits until a step has room.
- The Python wheel holds the libraries that it needs, and builds offline. The tarball has the Python package, the manual and a job script.
- `make portable` builds a tarball and a wheel for glibc 2.28, as on RHEL 8.

### Faster

- A host's ranks [take turns at the network](../docs/architecture.md#flow-control), which shortens blocking puts between machines.
- [A slow or silent node is avoided](../docs/networks.md#slow-and-silent-nodes) until it recovers. `status` and the metrics name it and say why, and workloads
  have a `slow_node` event.
- A run's first step is quicker, since its connections start sooner and at full speed.
- A crowd that reads one small region is served by many nodes.
- A step [leaves memory](../docs/flash.md) only if that saves the model time, and nodes read evicted steps ahead.
- Repair gives way to puts.
- The ledger is about a third of its former size, and holds repeated boxes once. A step of many ranks adds half as much to its log.

## As the changelog had them

### 0.5.0

This release only fixes bugs. The fixes [slow down](cost-of-0.5.0.md) a job whose thousands of ranks share a host with the nodes, most of all its first step.

#### What 0.4.0 may have lost or got wrong, with no error

##### Nodes and recovery

- A cluster that began on one or two hosts and grew still striped by node, and said "protected" although one host's loss could cost steps. `sluice status` said "across nodes". Containers of one machine, and a host that was renamed, counted as several hosts in the same way.
- After `/dev/shm` was cleared, as by `RemoveIPC`, it said "protected", and the next restart lost the steps in memory.
- It called steps durable whose flash or state folder was on a `tmpfs`, that had two parts on one host, or while one host of three was dead.
- If state folders had been copied to new disks that were mounted over the originals, a boot with late mounts went back to the day of the copy, and deleted every later step.
- If an idle cluster's mounts were over 20 s late, it lost its subscriptions and quotas, so later steps were freed unread. `founding` in `sluice status --json` then changed.
- `recover --accept-loss` could discard every step when it had offered to give up only those in memory, or while the voters were serving behind a partition. `--accept-loss-after` counted time during which nodes were stopped.
- After damage to an arena, or a power cut under a `--memory-dir` on a disk, a get could return another step's bytes with no error.
- `sluice down` deleted unreleased steps without `--discard` if an earlier job's node folder, of the same cluster file, lay beside theirs.
- While `/dev/shm` was full, voters went on without their logs, and the next restart of the nodes lost the steps in memory. So did a restart after a cleaner had deleted an idle cluster's logs.
- After a reboot, a running reader's `Next` could return a step that it still had open, and a new quota could be gone.
- Release 0.2.0, started by mistake in newer folders, deleted their spill files, and 0.1.0's `down` deleted them whole. Every earlier release now leaves a folder alone once its node has served under 0.5.0.
- A container that started before its host had mounted the flash spilled beneath the mount point. Those steps were `unavailable` after the next start. Their files are still there, under `mount --bind / /mnt`. A node now waits for such a volume.
- After a reboot, one damaged copy of the ledger could win over sound ones. Durable steps or their stream were then missing from `status`.
- With a cluster file in a read-only folder, a released step could return if most state folders had been replaced and the old ones came back.
- After a restore from a backup, the spill files of the later history were deleted as new steps were released.
- `down` on another user's cluster or on the folder above one, and `discard-on-exit` with the wrong run or folder, did nothing and exited with 0. `sluice clean` shows the memory that they left.
- A cluster that was restored from a backup did not always learn of that from a client or a woken node that had seen later steps. Consumers then passed the lost steps with no `data_lost`. Look for gaps in their results.
- After a stream was lost whole, a group that subscribed before the rewind was not told of it, and could count steps twice.
- One folder of another history could cost every durable step, if that history had got further. Behind a partition, `--accept-loss-after` with an old copy of the ledger could discard a serving cluster's steps.
- Steps were called durable while a node ran without its state device, though one more lost disk gave them up.
- A ledger that bad memory had damaged could replace a sound one if the sound voter was a second late, and the third voter had copied the damaged one.
- A log entry that was damaged between nodes, past TCP's checksum, could change a node's ledger or stop the node. It logged that its ledger differed, or that an entry could not be decoded.
- Steps were called durable although a running node's state device was lost or failing, or it had restarted without its ledger on a full disk. A reboot that lost one more disk then cost every step.
- After state folders were restored from a backup beside later flash, nothing reported the later steps, and their files filled the flash for good. Some cases [remain](../README.md#known-issues).

##### Readers and writers

- A seal behind a failed non-blocking put that also sealed opened the step with fill values for that put's boxes. Look for whole tiles of fill values in steps whose put reported an error.
- Subscribing a group with `every`, `arrays` or `max_lag` freed steps that were waiting for a first subscriber. So did unsubscribing a group beside such a monitor, or importing beside one. The analysis then began late or had gaps in its step numbers.
- Two programs that read as the same consumer, such as two ADIOS2 readers with the default `Group`, each got only some steps and ended cleanly. Count the steps that each had.
- When a declared group gained ranks, or had subscribed with more ranks than the model declared, the extra ranks missed steps, and their parts were freed unread. Compare the ranks' first steps.
- A group that unsubscribed before or after a rewind was not told of it, and may have counted steps twice.
- The cure for a mistyped group lost the backlog of one with `every`, and narrowing `every` freed steps before the one that the call returned.
- A step could be half of each of two runs: after a restart with no rewind, when two jobs' ranks detached after each put, under two `mpiexec`s in one Slurm job, or after two unnamed copies had opened the same rank. Suspect the step at which a restarted model got `conflict`.
- A reader with several opens under way, or one that released an old handle, could get `rewound` after steps of the new attempt, and so discard their results.
- A new subscriber or worker got no step below the highest number ever declared, even an aborted one, and ended cleanly. A step with `keep_newest` below an aborted one was freed at once.
- `any_of` could end while a reopened stream had a step, and a worker could give up a complete step that another had opened.
- Scripts that ran `sluice put` in two batch jobs, a second `mpiexec` after a crashed one in the same job, and two unnamed copies of a model could make a step that was half of each. Suspect any step that two such runs wrote to without a rewind between them. Some cases [remain](../README.md#known-issues).
- A loop of `sluice next`, `get` and `release` took the steps of a running program that was the same consumer, and the program ended cleanly. It now gets `fenced`. Look for gaps in its results.
- `sluice release` for a consumer that had died of `incomplete` gave up a step that had completed since. The group's other ranks were told `incomplete`.
- The last worker ended cleanly although nobody had done a step that it dropped. That step is still in `sluice status`. A worker in `any_of` that had dropped a step stopped standing by.
- A subscriber with a mistyped array got no step and a clean end.
- After a reboot of all hosts, a monitor could skip a step that one of its ranks had open.
- `delivery` counted workers that had long been silent, so a limit on it could discard a step that nobody had had.
- A put could get `fenced` although it had taken effect, and a get could succeed for 20 ms after its step was discarded.
- Two launches of MPICH's `mpiexec` in one job, and tasks of a job array that each put all ranks, could make a step that was half of each.
- The command of `sluice work` could fetch the next attempt's step after a rewind. `sluice get --observe` and `sluice stats` now fail with `rewound` there.
- After a reboot of all hosts, a displaced worker's release could succeed, and `delivery` could fall back.

##### Archives and exports

- `sluice archive` deleted archived steps when an ADIOS2 model was launched again without `FirstStep`, when `--replace` met a step of a stale export, and after `import --restore` of an older backup. Its output then has a line `Took back steps`.
- It freed steps unsaved if two archives shared a group, if `--group` named another program's subscription, if `--every` or one name in `--arrays` was mistyped, or if a thinned archive was the first to subscribe to a backlog. Archives of one folder on two hosts erased each other's rows. A late or retired archive missed steps without saying so. Look for gaps in the coordinate `step`, and for absent variables.
- With `--part` on NFS, an array that some steps lack could become NaN in steps that had it.
- A mean could mix two jobs, with a full `step_count`, if the next job's archive started after its model or before the import. The store does not show this: compare the first `Archived` line of each job with its checkpoint.
- With `--every` or `--arrays`, a rewind to an announced checkpoint shortened a mean, which `step_count` shows. Periods could shift after `--replace` or a loss of the first steps, which `step` shows.
- After a step that did not fit, the open period was in no folder. `sluice prune --from FOLDER` now brings it out.
- `sluice export` exited with 0 while an import still had steps to bring, so the next job skipped them: they are still in the earlier export. It deleted a user's folder that had the name `STREAM/STEP` under `--to`. `sluice prune` deleted rewound steps that had been restored into another cluster. After `sluice forget`, a restore could serve an earlier stream of the same name.
- xarray rounds an exported 64-bit array that has both holes and integers beyond 2^53, unless it is given `mask_and_scale=False`. The files are exact, and an export now names each such array.
- Where file locks do not span hosts, two exports to one folder could both exit with 0, and leave a step without its chunks or a stream unlisted. The later one now takes over, and the earlier exits with 75. A second archive of another group or stream in the same folder could erase rows that the first had released.
- `sluice prune STREAM` pruned an archive even if that was of another stream.
- A part of an export that was paused across a rewind and a later export could damage the later step's files.

##### Imports and restores

- `sluice import --restore` put back steps that the model had rewound and replaced, or that had been aborted, and hid the loss of steps that were put after the backup. Compare the restored steps with the model's last rewind and last step.
- An import that came after a rewind, after the model's first steps, or a second time could make consumers count steps twice, miss some, or get discarded ones. Check the order of those lines in your job scripts.
- `sluice forget` deleted the subscriptions of streams that had not begun, and the news of a rewind, if hundreds of other streams had finished.
- An export left out the finished members of a large ensemble, so in the next job their readers were not told of a rewind. Look for steps that were counted twice.
- A worker that started before an import replaced its group's `every` and `max_lag`, and a repeated import released steps for a group that had subscribed anew.
- After a rewind by hand and a restore, consumers discarded the results of steps that had been released out of turn, and never got those steps again.
- A restore closed a stream that had been reopened since the backup, and so hid the loss of its last steps. `prune` deleted the steps that an interrupted restore had yet to bring.
- `export`, `import`, `prune` and `put` took a name in square brackets for the name without them.
- An import after a rewind by hand put back a saved step that had been aborted since its export. It now stops there, unless it is given `--of-attempt` or `--skip-gaps`.
- After a move, consumers passed with no error over a complete step that the import could not bring. So they did over the saved steps behind it. The import exited with 6.
- After an export, a salvage and another export to the same folder, the next job's consumers got steps again that they had released. An export that 0.4.0 wrote in this way still does that.
- A second import of a stream, from a later export of the same attempt, did not tell a group's other ranks of a step that it had given up since. It is now refused, unless it has `--skip-gaps`.
- After an export into the folder that the job had imported, a large ensemble's consumers could get released steps again.

##### Values, languages and recipes

Archives:
- An archive averaged the values outside an ADIOS2 variable's valid range.
- Ranks that took turns to append through a serial ADIOS2 with `FirstStep` could discard each other's outputs, under MPICH's `mpiexec` inside Slurm with PMIx.

- An integer or `bool` array that was whole in the first step has zeros where it was later absent or had holes, and those zeros are in its means and minima. `NAME_step_count` shows the absent steps. Nothing shows the holes.
- An ADIOS2 model's `_FillValue` and `missing_value` were averaged as data, unless `KeepBits` or `Float32` applied to the array. Its variables also have no units or scaling.
- The missing values of `_Unsigned` and complex arrays were averaged as data, and so were marks beyond the range of a convertible float32 array. Arrays with `_Unsigned = "false"` were averaged without their sign.
- With `--mean`, time bounds were averaged, so a day claims to cover one hour.
- With a negative `scale_factor`, `NAME_min` and `NAME_max` are swapped.
- xarray rounds a 64-bit integer array beyond 2^53 if it came after the first step. The bytes are right: open the store with `mask_and_scale=False`.
- Archived means, minima and maxima took in values outside `valid_range`, `valid_min` or `valid_max`. Such a mean still has that attribute.
- With a fill value of -0.0, xarray shows real zeros as missing. Open the store with `mask_and_scale=False`.
- An array with `_Unsigned = "false"` and holes reads without its sign. An import gives the right bytes.
- A current xarray does not mask a float64 mark, such as 1e20, of a complex64 array.
- xarray could round a float16 array with a `scale_factor` or an `add_offset`, or read it as infinite, in an archive, in an export with holes, or where its `_FillValue` is NaN. The stored numbers are exact. New folders hold such an array as float32. Open older ones with `mask_and_scale=False`, and scale it yourself.
- With a recent xarray, `to_xarray` could give a missing float time as the epoch, in a calendar that needs cftime. It is now NaN.
- Where locks do not span hosts, an archive that was paused in a write could cut off the rows of its successor.

ADIOS2:

- A misspelt exemption in `KeepBits` left that array rounded. Its archive or export has `quantization_nsb`. Marks such as `t::_FillValue` were rounded too.
- `Close` inside a step published it with zeros for what was not put.
- An ADIOS2 writer that failed between two arrays and called `Close`, as Python's `with adios2.Stream(...)` does after an exception, published the step without the later arrays.
- An ADIOS2 run with attributes and no step gave its readers nothing, if its IO had variables. They now get one step with the attributes, as with BP5.
- A deferred `Get` of local values left its memory unfilled until `EndStep`. If a rank skipped a local value, later ranks' values moved up.
- A reader could end cleanly after the first output of a model that appends, or with no step if a second run's writer was slow to start. The unread steps stayed in the cluster.
- A reader got zeros where nobody had put, in place of what its memory held.
- After another program had edited a step and put it on, readers got the old `Min` and `Max`, and missed added arrays.
- `long double` read as complex numbers through Sluice's own API. `Max` of a convertible float16 array gave its mark as 65504.

Other clients:

- With gfortran 13 or later, a pointer or associate name for a section such as `cells%depth` put and got other components' bytes. It is now refused, as under gfortran 12.
- In C and Fortran, an array that replaced a rounded one was rounded too.
- A PyTorch tensor that was shared during its `start_put` could be sent with another tensor's values.
- A Python loop passed over a step that `next` or `open` had given. The step stayed in the cluster.
- A put of an `xarray.Dataset` left its coordinates as holes. Edits of a lazy dataset vanished. With a current xarray, `to_xarray` rounded some packed arrays that have a fill value.
- A float64 fill value could be stored as data in a convertible float32 array, if it had many digits or the model had set another rounding mode.
- Two gets that ran at once into overlapping memory could return other cells' values, if the array was put with index lists.
- A script that repeated `sluice put -` after exit code 75 sealed the rest of its pipe in place of the whole.
- A power cut soon after `sluice get -o` could leave an empty file.
- `get --points` dropped or misread stations with error cells, empty cells or grouped thousands.
- Statistics counted, and `keep_bits` rounded, the 17th and later values of `missing_value`. A float64 beside two neighbouring marks could be stored as one of them.
- `Variable.fill` of a convertible bfloat16 array could differ from what its holes read as.
- A DataArray inside a list was put without regard to the order of its axes. A read into an expanded tensor showed the last row in every row.
- `sluice get -o` dropped a file's access list, and so could let its group in.

**Mended recipes. If you have copied one, copy it again:**

- The PyTorch loader ([docs/workers.md](../docs/workers.md)) freed steps that training never got.
- The early put ([docs/recipes.md](../docs/slurm.md#saving-steps-at-the-time-limit), [docs/early-puts.md](../docs/early-puts.md)) dropped a failed step.
- Carrying steps to the next job ([docs/recipes.md](../docs/slurm.md#saving-steps-at-the-time-limit)) lost the second job's steps, and repeated the first's.
- The shell loop ([docs/command-line.md](../docs/command-line.md)) and the restart script ([docs/restarting.md](../docs/restarting.md)) took any error for the end, or for a rewind.
- The Slurm script for a chain of jobs ([docs/slurm.md](../docs/slurm.md)) never rewound.
- An ensemble's reader ([docs/ensembles.md](../docs/ensembles.md)) stalled after a member's rewind.
- Tidewater's analysis ([examples/tidewater/analyse.py](../examples/tidewater/analyse.py)) gave a wrong range after a restart.
- The thread pool (docs/python.md) released steps before it saved their results.
- The Slurm script (docs/slurm.md) could export before the model's last put, and one part of its import could hide another's failure.
- Carrying steps to the next job (docs/recipes.md) repeated old steps after a job that died before its export.
- A requeued job of the Slurm script (docs/slurm.md) imported the same export again, so analysis got some steps twice and missed others. The script now marks each export as used.

#### Upgrading from 0.4.0

The ledger and the protocol between nodes are now at [version 5](../docs/formats.md#versions), so [upgrade all nodes together](../docs/upgrading.md#the-nodes). Models and analysis that are linked with 0.4.0 keep working meanwhile. Restart each `sluice archive` with the new program, since that of 0.4.0 stops with "not one that this release knows" after a restore or an ADIOS2 model's second launch.

##### Nodes and recovery

- Run `sluice recover --accept-loss` only once `sluice recover` has named the loss. It now fails if more comes to be at stake than when it began. It no longer gives up silent nodes on more hosts than the parity covers: start those, with or without data. Use the new command, since 0.4.0's states no limit.
- After any accepted loss, run `sluice forget` to free the lost steps' flash.
- Scripts that wait for `durable` need state and flash folders on real disks. `not_durable` in the status says why no step is.
- A grown cluster changes its failure domains to hosts at the upgrade, and moves fragments, unless that would halve its room; it is then not protected until the small hosts have more nodes. It is not protected until steps whose stripes are wider than its hosts are released; `host_exposure` names them. Give containers of one machine the same `--host` if they have addresses of their own.
- Nodes that were stopped with a subscription or a quota now wait for their devices for good, not for 20 s.
- `down` and `discard-on-exit` fail where they would do nothing. `discard-on-exit` also fails if its job ends before its node has started.
- `drain` and `remove` must run as the owner of `cluster.json`, or as root.
- If you move a flash folder off its device to the same path, start the node once before you upgrade, or once with `--discard` afterwards.
- If you point a container's volume to another, empty folder, start its node once with `--discard`.
- Before you restart most nodes with new state folders, let them write beside the cluster file.
- `--accept-loss-after` also waits for the nodes that had joined, except in another Slurm job. Remove a node that is gone for good, or run `sluice recover --accept-loss`.

##### Room and memory

- Link programs again to get cheap small puts when memory is short. Those linked with 0.4.0 still need `puts_per_rank` for puts under 128 KiB.
- Backlogs in memory can be shorter. They leave room for each other stream's largest step, and a step for each writer that has not put yet, up to half of memory. Close writers that you no longer use.
- A reader that needs two steps open at once should declare `open_steps=2` if it shares a full cluster without flash. An undeclared second step now yields to another stream's needed step.
- Clusters of uneven hosts may get narrower stripes, which hold more data there but send more parity.
- If a backlog has steps of hundreds of thousands of boxes, release or spill some steps before you upgrade a cluster whose memory is full. The nodes now keep memory for the return of such a step's records, and can set it aside only once some is free.

##### Readers and writers

- Link programs again to gain the fixes of seals, second readers, news of rewinds, run names, and ranks that another stream holds up. Programs linked with 0.4.0 keep working.
- A new group with `every`, `arrays` or `max_lag` gets `conflict` if it would free a step that waits for a subscriber. Subscribe the full groups first, or give `from_oldest` or `first_step` (`--from-oldest`, `--from`, or `Subscribe=Oldest` in ADIOS2).
- The backlog of a group that unsubscribes waits for a subscriber again, even beside a monitor. Use `retire` to discard it.
- `Next` fails with `fenced` once another reader has had this consumer's steps. Give each program its own group. An ADIOS2 writer refuses a `RendezvousReaderCount` above the number of names in `Group`, and the plugin refuses any `StepDistributionMode` but `AllToAll`.
- When a declared group grows, its unfinished steps are owed to all of its new ranks. A script that restarts on more ranks should give `--ranks`. A subscription with more ranks than the declaration counts too, so subscribe again, or unsubscribe, when such a group shrinks.
- After a non-blocking put has failed, every other seal of its step gets `cancelled`, not only the first. Repeat the put, or open the writer again to seal without it.
- A new named run finishes another's step only by [repeating that one's puts](../docs/runs.md). Restart a single rank under its old `$SLUICE_RUN`. A launcher that spreads one launch over several Slurm steps needs `$SLUICE_RUN`.
- A rank that has begun a step, or has closed, is late after the fill timeout even while others put. If ranks take turns within a step, raise `fill_timeout` above the longest gap between one rank's puts. A put to another stream now stops a rank's clock, and no longer starts it again.
- Once a reader has reported a rewind, releasing a discarded step's handle does nothing, and its gets fail with `aborted` in place of `rewound`.
- If scripts of several Slurm or PBS jobs fill one step with `sluice put`, give them the same `$SLUICE_RUN`. The jobs of an array need nothing.
- A worker that drops a step which no other takes gets `conflict` at the end of the stream. Release the steps that you mean to leave.
- A subscriber whose `arrays` no step had gets `no_such_array` in place of `end_of_stream`.
- In a group of several ranks, `sluice release` after `incomplete` fails once the step has completed. Run `sluice next` again, and read the step.
- After `incomplete` for a step that a rewind cut off, a reader's next `Next` gives that step up and goes on.
- If an unnamed second copy of a model has put other values for a complete step, readers get `conflict` until the stream is rewound. The message says to which step.
- Starting a worker no longer ends its group's retirement. Subscribe the group again.
- Link programs again to gain the fixes for `mpiexec`, dropped steps, late pins and `any_of`.
- If a program is launched again, and goes on from each rank's last release, give all its launches one `$SLUICE_RUN`. Otherwise a step that two of them put to opens only once you [accept its parts](../docs/runs.md), and the close that ends the stream fails with `conflict`.
- Two launches of MPICH's `mpiexec` in one job that are each as large as a step, and are meant to fill it together, need one `$SLUICE_RUN`.

##### Archives and exports

- Restart all parts of an archive with the new program. Folders of 0.4.0 go on as they are, and 0.4.0 refuses them afterwards.
- Give each archive of a stream its own `--group`. To move a group to another folder within one cluster, give `--take-over` once. So too if you subscribed it with several ranks.
- An archive holds its steps until `--every` and each name in `--arrays` have matched. If an array is declared only in rare steps, add `--trust-filters`, or the model may wait for room.
- An archive with `--every` or `--arrays` that starts after a model which names no consumers needs `sluice subscribe STREAM GROUP --from-oldest` first.
- An ADIOS2 model that starts again without `FirstStep` overwrites its archive only with `--replace`.
- Rows that a rewind takes back stay in `.sluice/rewound` until `sluice prune`, so allow disk space for them.
- An archive whose folder is empty at the end of a used stream exits with 1.
- If the cluster is short of room, a thinned archive saves the steps before its first multiple until that comes. Leave disk room for those, or give `--trust-filters`.
- Upgrade the nodes before you run this release's `sluice archive`.

##### Imports and restores

- After a rewind by hand, give `--restore` to import the steps that it discarded.
- Import before any rewind, and before the model opens its writers. A later import is refused if a consumer would miss something.
- A restore exits with 6 if the cluster had later steps than the backup. Restart the model from the step that it names, or before.
- Close an abandoned stream that has subscribers, or `sluice forget` keeps it.
- If a restore refuses because the folder lacks a freed or lost step, add `--skip-gaps`. Do not rewind by hand.
- An export exits with 1 after an import that stopped at a gap. Finish that import, with `--skip-gaps` if need be.
- After `sluice import --skip-gaps` has passed a lost or damaged step, expect `data_lost` once in each consumer. An export exits with 6 until they have all been told.
- To put back a saved step that was aborted before a rewind, give the import `--of-attempt`.
- If nodes of 0.4.0 have salvaged their ledger, check yourself that a backup has the last steps. Its restore exits with 0 either way, even after the upgrade.

##### Values, languages and recipes

- Compile the Fortran module anew, and rebuild the ADIOS2 plugin for writers and readers together.
- An ADIOS2 program that closes and appends for each output should set `EndOfStream=Exit`. Set `EndOfStream=Close` instead if its reader must end between outputs, or if it waits for its reader to end.
- An ADIOS2 program must call `BeginStep` and `EndStep` if a step has new holes, even its first or last. It must define each variable that `KeepBits` exempts by its first `EndStep`.
- An ADIOS2 reader that finds only a finished stream with no step left now throws after `OpenTimeoutSecs`, and no longer gets `EndOfStream`.
- An archive must go on in a new folder if it reduces ADIOS2 variables that have marks, if it takes ADIOS2 variables with units, marks or scaling by `--arrays`, or if it has minima or maxima of an array with a negative `scale_factor`.
- xarray now sees an ADIOS2 variable's units and scaling, and decodes by them. Pass `decode_times=False` for units that name no date, such as "seconds since start".
- In Python, call `keep()` on a step of `next` or `open` that a later loop should not give again.
- Python refuses a fill value whose digits a convertible float32 array cannot keep. Add the `_FillValue` that the message gives.
- `start_put` copies a PyTorch tensor unless you have called `share_memory_()`.
- `sluice put` takes nothing from an inherited pipe until its step is declared and has room, and `--wait` counts from the pipe's first byte. So declare the step before the producer writes, or raise `--wait`.
- In C and Fortran, give `keep_bits` and `convertible` again when you replace an array.
- An ADIOS2 reader that wants zeros in holes must set them before its `Get`, as with BP5.
- An archive stops at an array that has both integers beyond 2^53 and missing elements. Give it `--exact-integers`, and mask `sluice_missing_value` yourself.
- An archive must also go on in a new folder if an array has the fill value -0.0, or had `_Unsigned = "false"` and holes.
- In new exports and archives, an integer array that has a `_FillValue` or `missing_value` keeps its width, and its holes hold that mark.
- Statistics refuse an array that names over 256 missing values.
- In Python, give `start_put` the declaration with a Dataset that has coordinates, or it waits until the step is declared and has room.
- An ADIOS2 reader must check that a variable is there, as with BP5, since a run with no output gives one step that has only its attributes.
- An ADIOS2 writer whose last step has fewer variables than all the others must call `EndStep` for it.

### 0.4.0

In this release, puts are packed and use every network card. Analysis can subscribe to a stream or share it among
workers, and `sluice archive` writes a stream to disk. Where Sluice could lose a step by guessing wrongly, it now waits
or asks. [Terms](../docs/terms.md) explains the words that
are used here.

#### Upgrading from 0.3.0

The wire protocol and the ledger are now at [version 4](../docs/formats.md#versions). Old and new programs therefore refuse
each other, and nodes cannot be upgraded one at a time. For an earlier release, follow the same steps, and also make the
changes that the releases in between ask for.

1. **In Python, add `step.release()`** as the last line of every `for step in reader:` loop, and of every
   `with reader.next() as step:` or `with reader.open(n) as step:` block. Add it too before each `continue` that is done
   with its step. Loops and blocks no longer release by themselves. One that lacks the line raises
   `InvalidArgumentError` at its first step, and loses nothing. Observers need no change.
2. Check the tables below for anything else that you must change.
3. Let any import finish, and stop every node with SIGTERM. Do not use `sluice down`, which deletes the steps. Nodes
   with `--discard-on-exit` also lose their steps, so [export](../docs/export.md) those first.
4. Install the new release. Building it now needs C-Blosc (`libblosc-dev`).
5. Compile C++ and Fortran programs again, rebuild the ADIOS2 plugin, and reinstall the Python package. C programs need
   only the new shared library. From this release on, programs
   [keep working when the nodes are upgraded](../docs/upgrading.md#your-programs).
6. Mount every node's devices, because the first start records where they are. Then start every node with the options
   that it had, on a host of the same name.

The cluster opens with all its steps. There is no way back, since earlier releases refuse its folders and its new
exports.

| What changed in Python | What to do |
|---|---|
| A comprehension over a reader, such as `[step["t"][:] for step in reader]`, also raises, since it releases nothing | Write a loop that releases, or call a function that does |
| A step that you use after its loop or block must be kept | Pass on `step.keep()`, and call `step.release()` when the work is done |
| A new loop over a reader begins with the steps that earlier loops neither released nor kept | Release a step to skip it for good |
| A step stays usable after its `with` block has raised, so a later `step.release()` does release it | Move a release out of `finally`, unless you want that |
| Pieces and names must come in a sequence or a dict | Wrap a generator, `map`, set or `dict.keys()` in `list(...)` |
| A variable's `dims` is `None` if its axes have no names | Write `variable.dims or ()` to iterate over it |

| What changed for programs and scripts | What to do |
|---|---|
| Opening a writer shuts out the rank's earlier writers, which then get the new error `fenced`. An open that fails may have done so too | Use the newest writer of a rank, and repeat an open that failed |
| A step refuses puts from a second [run](../docs/runs.md), and each launch counts as a run | Set `$SLUICE_RUN` if one model has several launches that are as large as its steps, or of unknown size |
| A rank that is opened again while its old process still runs waits for that process to end | Set the same `$SLUICE_RUN` in both |
| `sluice put` opens no rank, so it is never reported as `producer_lost`, and does not replace a lost rank | Open a writer to take a lost rank's place |
| The default timeout is a minute in which nothing moves, instead of a minute in all | Give a timeout to limit the whole call. Compile C programs again to get the new default |
| A step that names no consumers, and is not `keep_newest`, waits for a subscriber instead of being refused | Name its consumers, or subscribe a group |
| A reader that keeps several steps open, beside another stream's backlog, can make puts fail with `backpressure` | [Declare `open_steps`](../docs/admission.md#declaring-a-window), as the error says |
| Ranks that put a step of over half of memory in many puts can get `too_large` | Declare `puts_per_rank`, as the error says |
| If one host is smaller than the others, a stream's third large step can wait for room | Declare `open_steps` |
| Fortran's `set_attribute` refuses an empty list of texts | Call `set_empty_texts` |
| In C++, `DTypeOf<bool>()` and `FillValue(true)` mean `kBool` instead of `kUint8` | Declare such arrays as `kBool`. Use `kUint8` to read or continue steps from before the upgrade |

| What changed for nodes | What to do |
|---|---|
| Under a limit that a whole job shares, a node's default memory is half of it instead of three quarters | Give `--memory` on hosts that run nothing but nodes |
| `memory.high` counts as a limit, so a node that is larger does not start | Raise it, or drain the node and lower its `--memory` |
| Without `--interface`, data takes the fastest shared network. A subnet names every card in it | Give `--interface` a card's name to keep data on that card |
| A cluster that lacks more state folders than the parity covers [waits for them](../docs/recovery.md#missing-folders), instead of going on or starting anew | Run `sluice recover --accept-loss` if they are gone for good. Give `--accept-loss-after` to jobs that have no operator |
| A cluster that 0.3.0 was running without such folders [waits for them](rules/nodes.md#from-release-030) too, and takes no new stream meanwhile | Bring them back, which returns their steps, or run `sluice recover --accept-loss` |
| A node waits for a device that is not mounted, and protects nothing meanwhile | Mount a new device there, or restart the node once with `--discard` |
| A drain waits for a released `keep_newest` step if more of its flash folders are missing than the parity covers | If those were purged, restart their nodes with `--discard` |
| Nodes keep notes of their disks beside the cluster file | When you restore a cluster from a backup, restore `cluster.founded*` too |
| Empty nodes that cannot write beside the cluster file do not start a new cluster by themselves | Let them write there. Otherwise run `sluice recover --accept-loss` and `sluice forget` once, at the cluster's first start |

| What changed for exports and benchmarks | What to do |
|---|---|
| If an exported step has over 32 arrays under 1 MiB, those share zip files, and xarray and Zarr refuse the step's folder | Open its `large` and `small-*.zip`, as [the manual](../docs/export.md#reading-an-export) shows |
| An export keeps rewound steps, and an import leaves them out | Give the import `--restore` if you rewind, export and then import. Run `sluice prune` to delete such steps |
| An import puts no rewound step after one of a later attempt | To restore from a second folder after a first, give `--skip-gaps` |
| `sluice bench` writes values that pack as ocean fields do | To compare with 0.3.0, give `--values ramps` and set `SLUICE_PACKING=off` |

#### Fixes that protect steps

- Two live copies of a model under one stream name get errors, not a step that is half of each.
- A paused or older writer can no longer end a stream under a running one, or keep it open.
- A Python loop or block no longer frees a step that a pool, a closure or a repeated get still needs.
- A repeated Python put of a wrapped generator no longer stores nothing.
- Fortran no longer drops texts of assumed size without an error.
- A late mount no longer overwrites spill files, or makes steps unreadable or lost.
- Wrong folders no longer bring back a released, aborted or rewound step. Nor does a power cut that costs one disk just
  after nodes have joined, left or changed disks.
- `sluice status` shows a restarted node as `recovering` until it has the ledger's log again. Before, restarting nodes
  in turn as soon as each was `up` could lose the steps that were only in memory.
- A cluster is not `protected` while a voter cannot write its log because `/dev/shm` is full.
- When two voters' ledgers differ while the third is down, both [stop answering](../docs/limits.md#faulty-memory) until
  their copies on disk, the third voter or an operator settle it.
- A node that cannot decode an entry of the ledger's log stops, instead of skipping the entry.
- The loss of a new stream that only `sluice put` had written is always reported.
- If most hosts rebooted after 0.1.0 was stopped, the first start waits for `--accept-loss` instead of deleting the
  spill files.
- No rewind deletes a step from an export.

### 0.3.0

This release fixes bugs.

#### Upgrading from 0.2.0

The wire protocol and the ledger are now at [version 3](../docs/formats.md#versions), so old and new programs refuse each other, and
nodes cannot be upgraded one at a time. A cluster of 0.1.0 takes the same steps, and [that release's changes](#upgrading-from-010) too.

1. Let any import finish, and stop every node with SIGTERM. Do not use `sluice down`, which deletes the steps.
2. Install the new release. Compile C++ and Fortran clients again. C ones need only the new shared library. Rebuild the ADIOS2 plugin, and reinstall the Python package.
3. Start every node with the options that it had, on a host of the same name. The cluster opens with all its steps, and earlier releases' nodes then refuse it.

The tables below give what programs and scripts must change.

#### Streams, rewinds and scripts

- A late rank no longer costs a published step its acknowledged puts, and an idle rank no longer ends a stream before its first step.
- Elections, repairs and other ranks' puts no longer put off `incomplete` for a dead rank. A live rank is not reported while it waits for room, in any stream of its client.
- A rewind, a release, a close or a declaration that arrives late no longer acts on newer steps. An old script cannot write to a new attempt.
- A group's ranks give a step up together or not at all, and each is told.
- A group can gain ranks, or be retired, at any time. A consumer that no step names gets an error, not a clean end.
- C++ gains `ClientOptions::attempt`, `Client::NewAttempt` and `Reader::Postpone`, which the command uses.
- A step with no consumers is no longer aborted because a later step of fewer ranks is complete.
- A rank that lags any number of given-up steps behind its group is told of each, or gets `too_large`.
- After `sluice forget`, writers, readers and open steps that had used a forgotten stream get `too_large`, and cannot reach the name's next stream.
- A get of a shared array fails once its step is aborted or rewound.
- A dormant stream still ends when its last rank closes, takes paused ranks back, and lets a rewind whose answer was lost succeed.
- A writer whose rank another has borrowed takes it back with its next put or its close.
- A stream ends although its last step named more ranks and was discarded, a rank of a large stream repeats a put after the close, or a process exits just after a failed open.
- A refused put can be repeated while the same writer's put of a later step waits for room.
- Step numbers that skip, and rewinds of very large groups, no longer fill the ledger.
- A put with a timeout of 0 succeeds on a stream that was just closed.
- A dead producer is reported on time while one node other than its gateway is silent, and although leaders keep changing.
- After a wipe, a script's release of an old step no longer frees the new step of that number unread.
- Several `StartNext` calls on one reader give steps in order, and the end of the stream last.
- A displaced writer's death or close reaches the readers. A rank that its group has just gained is told of a rewind after a reboot too.
- A replaced writer's `Close` no longer ends a stream under its running successor, and a command that borrows a rank neither loses the model's close nor closes a stream that it has reopened.
- A writer that opens while `sluice forget` runs is not told that its new stream was forgotten.

| What changed | What to do |
|---|---|
| Once a stream has been rewound, `sluice declare`, `put`, `close` and `abort` must name its attempt. `sluice rewind` prints it | `SLUICE_ATTEMPT=$(sluice rewind ocean 7); export SLUICE_ATTEMPT`, or pass `--attempt`. For a stream that was rewound before the upgrade, take `attempt` from `sluice status --json`, once. See [docs/restarting.md](../docs/restarting.md) |
| `sluice next` and `get` exit with 5 after a rewind, or 6 after a salvage, until the script confirms | Run `sluice confirm STREAM --consumer J` after discarding the results |
| Giving a step up fails with `conflict` if it has completed meanwhile and the group has begun to read it | Catch `conflict` around that release, and go on with `next` |
| An unfinished step that has no consumers, or whose consumers all skipped it or are retired, no longer goes at its fill timeout | `sluice abort` it if its producer will not return. One that its rank has passed over is aborted for you |
| A stream with no step closes only once rank 0 has | Open and close rank 0's writer, or call `CloseStream` |
| A step older than the last 4,096 aborts, give-ups or gaps gives `too_large`, not `already_freed`. A stream keeps [fewer](../docs/limits.md#what-a-stream-remembers) while such lists take over a quarter of the ledger, which used to fill for good | Do not repeat calls about steps that old |
| A reader or writer that has used a stream gets `too_large` once `sluice forget` has forgotten that stream | Open a new one |
| A get of only shared arrays asks the cluster, unless it follows its open at once | Get them while the cluster is up |
| A partial step with no consumers, which lacks only ranks that later steps leave out, stays | Abort it after restarting on fewer ranks |
| After a wipe or a salvage past the parity, a consumer group with no record gets one `rewound` for a rewind of its stream, also if it is new | Call again, or run `sluice confirm` |
| A writer whose rank another client borrowed gets it back about 2 s after that one detaches | Close or detach it, or it counts as lost when it ends |

#### Room for steps

- A late rank keeps its room, in memory and in the ledger, when steps are put in many small parts or by index lists, and when a node dies.
- A repeated put needs no room and sends no bytes. Restarted ranks can repeat freed steps after the others have run ahead.
- No get takes a node past its `--memory`, however its boxes cross those that were put.
- A node's death, a large eviction or a step that is cut anew no longer stops a cluster with a long backlog.
- One stream's backlog no longer blocks another after a node's death, or while a reader keeps a step open.
- New streams, a step that is written out of order and a finely cut oldest step borrow the ledger memory that they need. Released pins no longer count against it.
- `too_large` no longer depends on dead nodes, node ids or an earlier step's index lists. A stream that counts from 1 can use flash with memory for one step.
- Repair and drains take the room of steps that were admitted far ahead, which then wait their turn.
- A backlog leaves room for more of what readers need: the step after those that they have open, as many steps as a consumer has had open at once, a stream that a reader waits for, one whose producer is paused, an import's larger steps, and what finely cut steps really take.
- With flash full, repair leaves other streams the room for their next steps.
- A paused producer keeps its stream's room for 30 s.
- A long put on a slow link is less often begun again because one connection starved.
- A backlog on flash no longer fills the nodes' indexes. A step costs the ledger about 1 KiB more, and with flash a fragment costs its node 150 bytes.
- A node stays within `--memory` through an outage, and when it restarts while the ledger has borrowed memory. That restart also works on a full `/dev/shm`.
- `status` says when steps wait for the ledger's memory. `--json` has `ledger_full`, and `moving_bytes` for each step.
- Many ranks with a long declaration no longer take a node past `--memory`. Pins and connections are bounded too, and a reader keeps its plans within 256 MiB.
- Another stream's backlog no longer takes the room that a stream's first step needs for small puts.
- A stream that counts from 1, or skips numbers, gets its next step beside another stream's backlog of many small steps.
- After a node's death, a step fits the room that another stream's backlog had left for it. With a `--max-fragment` above the default, none is admitted into room that is left only in smaller pieces.

| What changed | What to do |
|---|---|
| An unfinished step never leaves memory, also past its fill timeout. While one rank is late, the others get only as far ahead as memory holds | Restart the rank, give the step up or abort it. Give puts a timeout that outlasts a late rank |
| A backlog leaves other streams' room beside the reserve for a lost host | With several streams, expect puts to wait or spill sooner, by up to one host's memory |
| A larger node's extra memory counts only if a stripe's width of hosts have as much | A step that gets `too_large` on unequal nodes needs the smaller ones raised |
| A step with puts can be `waiting` in `status`, and a `filling` one can have `waiting_for` | Nothing, unless a script assumes otherwise |
| A smaller node that cannot hold the ledger exits when it tries to join | Give it the others' `--memory`, or start it once steps are released |
| A node is the gateway of [a bounded number of clients](../docs/limits.md), and further ones try other nodes | Add nodes or `--memory` if clients get `backpressure` as they connect |

#### Flash and repair

- Steps on flash stay on flash through drains, pauses and repairs, and so survive the next reboot.
- `status` no longer says protected beside a lost unfinished step, a node whose data port is unreachable, or moves that are not yet on disk. It shows from which step a salvage put each stream in doubt.
- A node whose data port is unreachable is declared dead and repaired around.
- `remove` refuses a dead node that is needed because another node's flash is damaged.
- A node that doubts its flash checks each copy before it gives up the one in memory, and mends spill files whose start is damaged.
- Spilling leaves room on the disk for the ledger's copy, so a full disk no longer blocks the releases that would free it.
- After a restart, gets no longer wait for all flash to be read. Puts with no timeout no longer wait for ever beside slow flash.
- A node with a new disk counts as having a step on flash only once it has written it. Repair prefers nodes with flash for steps that were on flash.
- A script whose `--attempt` was lost with the ledger gets `data_lost` (exit 6), and can rewind.
- A node whose flash fails, hangs or is gone, or that returns with too little memory, is repaired around while it runs. Gets go around a device that has hung for 10 s.
- Released steps give their flash back though they share spill files with live ones. The folder can pass `--flash` by one file while it is rewritten.
- One bad sector no longer hides the rest of a spill file from a restart.
- A drain is refused if the only host that could take some fragments lacks the flash.
- A slow put is no longer refused because one node filled up during it.
- Dead voters give up their votes where the living domains can do without them, and get them back when they return.
- A leader that is cut off from some nodes hands over to a voter that reaches them.
- A step is not called lost while a node that was repaired around may have the only copy on flash: gets say `unavailable` until it returns or is removed. A lost step is rebuilt once enough of it turns up.
- With slow flash, puts are not held for a group that has never come, or that takes a break while another waits.
- A node that drops large packets, as with a wrong MTU, is shunned and repaired around.
- With `--parity 2` on three hosts, puts go on while one is down.
- A `keep_newest` step that was freed just before a reboot no longer comes back as `lost`. Stripes are narrower where repair could not do without a tiny host.
- `status` shows a step's bytes on flash only once a reboot would keep them.
- A node spills again once its failed flash is mounted anew. One that starts before its flash is mounted also waits for a step that is only kept for observers.
- An empty node that replaces a lost one takes over its fragments while the others are full and a step is being filled.
- A get of a lost step with many index lists ends with `data_lost`, and does not time out for ever.

| What changed | What to do |
|---|---|
| A step shows as `lost` also while it is unfinished | A script that took `lost` for complete should look at `missing_count` |
| A repeated put into a lost step fails with `data_lost`. While more of its nodes are down than the parity covers, it waits, and ends with `unavailable` | Rewind to that step and put it again, or start the nodes |
| `drain` does not begin, and is refused after `--wait`, while the nodes that stay have too few failure domains for a step's stripes, or too little flash for what is on flash | Add a node first, or release the steps |
| `drain` of a dead node is refused while a node that took over its fragments lacks the flash for them | Start the node again, release those steps, or use `remove` |
| After damage to a node's flash, `status` says protected only once the rebuilt copies are on flash again | If that flash takes no writes, mend it or stop the node |
| `drain` and `remove` end only once the removal is on disk, and a drain moves spilled steps at the speed of flash | Allow for that in `--wait` |
| On hosts of unequal size a backlog takes less memory, so that a lost host can be rebuilt | Use hosts of one size, or add flash |

#### Recovery

- A salvage asks every node and goes on from the newest copy. A long-dead or removed node no longer holds it up, or costs the steps on flash.
- Empty founders no longer start a second cluster beside a running one. Two foundings that do meet keep apart, and tell their readers and `sluice status`.
- Scripts and observers are told of losses that only running clients used to hear of. `status --json` has `founding`, `may_lack_streams` and `foreign_nodes`.
- A node that returns with a newer ledger than the others were put back to has the loss reported.
- A voter that was paused for a moment catches up at once, and `protected` waits until it has.
- A log file that hangs no longer stops the cluster.
- A salvage that lacks more disks than the parity covers no longer deletes the steps on flash. It withholds them, and they are whole again when the nodes start with their own folders. A rewind gives them up.
- Nodes with no vote keep their copy of the ledger within seconds of the voters', so a salvage from one knows recent streams and removals. A founder that `cluster.json` no longer lists is not awaited.
- A node that is ahead of a cluster that was put back from copies joins it. Two nodes no longer salvage against each other for ever.
- Each node of a cluster from `init` has its own `cluster.founded-ID`, so a stop, a drain or a `down` of the first hides no later loss. A clean stop is recognised also where each host has its own copy of the cluster file.
- A consumer is not told of a rewind twice after a reboot. An older reader's release of a step written after a salvage counts, or fails with `data_lost`.
- A large declaration no longer stops a cluster on slow links, and a high node id no longer slows one.
- Nodes that return with their true `--state-dir` also bring back the steps that no other node's copy of the ledger knew.
- A put that reopens a closed stream waits for the disks, so a reboot cannot hide its loss.
- Steps that ended while folders were wrong stay ended when the true folders return together, and a true folder that returns last no longer outranks a later history.
- A failed flash write no longer deletes the spill files that missing disks may need. A salvage past the parity does not wait for a node that joined and was drained: `cluster.json` gains `listed_at`, and `ClusterStatus` gains `as_of`.

| What changed | What to do |
|---|---|
| Nodes note their cluster's founding in `node.json`, and in `cluster.founded` or `cluster.founded-ID` beside the cluster file. If all later come back empty, and were not stopped with every step released, they wait 5 s, and a stream that then begins above step 0 gives its readers `data_lost` once | To start afresh on purpose, use `sluice down`, a new `sluice init` or `sluice forget`, and not `rm` |
| An observer with no step to open gets `data_lost` after a salvage, until the stream is rewound | Catch it, and call again after the rewind |
| A dead node's vote no longer moves to a host that would then have a majority | `sluice remove` the nodes of a host that will not return |
| After a salvage with more lost disks than the parity covers, steps on flash show as `lost`, keep their room, and keep the cluster from `protected` | Start the nodes with their own folders, or rewind each stream. Do not wait for `protected` before that rewind |
| A consumer's confirmation of a rewind or a loss waits for the nodes' folders, as its next release already did | Nothing |

#### Starting and stopping

- Under the Slurm recipes, crashed, killed or stopped nodes come back with their data. Readers are told if a run that was discarded is started again.
- No `down`, `up`, `node` or `init` deletes or strands an unreleased step because a folder was unmounted, mistyped, damaged or on another host.
- A moved `--flash-dir` or `--memory-dir` is found at its new path. Flash that is not yet mounted gives `unavailable`, not `data_lost`.
- A `--state-dir` may hold your own files: only the node's are deleted.
- Folders and keys that another user has put in a shared place are never read or written.
- A founder that lost its folder returns on its old port, a new node refuses an id that is in use, and killed nodes restart on a full disk.
- `down` finds running nodes with a `--memory-dir` after their folder was deleted, and `up` finishes after any interrupt.
- An idle connection no longer holds up metrics, and `--wait` leaves out time spent suspended.
- `get -o` keeps the group of the file that it replaces, and `status` answers while most nodes are silent.
- `clean` and `down` no longer take running nodes for dead from inside a container, or after their flash folder was made again.
- `down` keeps a step whose only puts so far are of shared arrays, and `status` counts those as written.
- A `down` that is refused because a put came just then leaves every node running, whoever started it.
- A second node with a founder's id is refused, and so is a node that was replaced while it was away.
- `status` finds one live node among many silent ones, and names an unreadable step behind a readable one.
- Flash that was moved out of a node's folder, or moved file by file, is found at a later start. A node whose empty flash folder a late mount has covered spills to the device.
- A cluster that was founded anew no longer lets `down` delete the steps of the one before.
- A failed `add` no longer breaks `up`, a second `discard-on-exit` takes over from a killed one, and a drain by root leaves `cluster.json` to its owner. A full standard error no longer changes an exit code.
- A node of a shared folder can go on from another host, and a run can replace a smaller one.
- Nodes ignore SIGUSR1. One with `--discard-on-exit` that is stopped as it starts leaves no arena.
- `clean` names a rebooted cluster by its flash. A `--wait` under 1 s is overrun by less, `--hosts` may have blanks, and `get -o` follows a link to a file that is yet to be made.
- After an upgrade from 0.1.0, the puts of the last freed steps can be repeated.
- A node or `up` that returns to an earlier host does not take the memory left there for its latest. A founder with no record can start on a spare host, and `discard-on-exit` waits for a node that moves to its own.
- Drains that run at once leave none of their nodes in `cluster.json`. A client that has changed its working folder can still read that file again.

| What changed | What to do |
|---|---|
| `sluice node --discard-on-exit` keeps its arena after a crash or SIGKILL | In job scripts, drop the option, and run `sluice discard-on-exit --dir D` beside each node, in its PID namespace, as [the recipes](../docs/slurm.md) do |
| `init --force`, and `down` on the folder that `init` wrote, refuse unless the cluster says that it has no unreleased step | Give `--discard` for a cluster that is stopped |
| `down` and a new run refuse while any copy of the ledger names an unreleased step, also after a reboot, and on a killed non-voter's `--state-dir` whose cluster does not answer | Give `--discard` to give the steps up |
| A node refuses to start on another host, or with an empty `--state-dir` beside its old data, while steps may need what it had | Start it as before, or give `--discard` |
| A node whose folder in `--flash-dir` is missing waits for it, until the steps from before its start are released | Mount it, or give its new `--flash-dir`. If it is gone, restart that node once the others run, or give `--discard` |
| A node whose memory folder is another user's refuses to start, while steps may need it | `chown -R` that folder too, or give `--discard` |
| Nodes refuse a cluster file or key that is neither their user's nor root's, and `down` leaves other users' clusters alone | `chown` the files, and run `down` as the cluster's user |
| A folder of 0.1.0 that was moved or copied does not start | Upgrade it at its old path, or give `--discard` if no original is left |
| A node refuses a `--flash-dir` or `--memory-dir` other than the one that has its data | After a copy, delete or rename the old folder before you start it |
| `up`, `add` and `down` refuse a file as `--dir` | Name the cluster's folder |
| `clean --discard FLASH_DIR` removes the other folders of the dead cluster too | Run it without `--discard` first, which lists them |
| The libraries' `DrainNode`, `RemoveNode` and `DiscardNode` rewrite `cluster.json`, as the commands do, and fail if they cannot | Run them as a user who may write it |

#### Export and import

- An export carries each stream's attempts, losses, used numbers, groups, progress, retirements and owed news, so a rewind after an import is told to the consumers.
- A repeated export never drops or replaces the only copy of a step, checks the files of steps that the cluster has lost, and mends them with any number of parts.
- An import never aborts or gives up a step that the cluster has, delivers none twice, and no longer takes the model's ranks.
- Imported steps show the declaration and the fingerprint that they were put with. A backlog fits a cluster like the one that held it, and streams are imported side by side, as many as the cluster holds a step of.
- A cluster that was put back from copies no longer repeats fingerprints.
- xarray reads `_FillValue` and `_Unsigned` rightly from an exported array with holes.
- After a rewind, an import gives every consumer the steps from that number on, whatever it had released before the export. An import of a step that the cluster shows as `lost` exits with 6, and asks for that rewind.
- A part of an export exits with 75 if part 0 has not noted the rewinds and releases since the last export.
- Steps with many holes, or many small arrays, take about as much room after an import as before, and little memory to move.
- xarray sees an exported array of 64-bit integers whatever it holds.
- An import into a cluster that was upgraded in place passes the steps that it still has.
- A repeated export mends the folder's index. It saves finished streams that owe news, and does not wait for a step that was freed meanwhile.
- An import reads the steps that the cluster has already, and fails if it cannot. It can be repeated from a read-only folder.
- An export of a cluster that had used its reserve, or whose steps were put out of order under a queue limit, can be imported whole.
- An export keeps its steps after the rewind that a failed import advised, also across the upgrade. It refuses a folder that has lost its index and has steps of other streams.

| What changed | What to do |
|---|---|
| Exports are in format 2, which 0.2.0 cannot read. Its own exports still import | Import with this release |
| A stream keeps its attempt through an export and an import | Scripts that put to a rewound stream give `--attempt` in the new cluster too |
| After a salvage, `export` and `import` exit with 6 until the stream is rewound to the first step in doubt, or its consumers have been told. The imported stream needs that rewind too | Treat 6 as "saved what there was", and rewind |
| A folder refuses a stream from a cluster that was founded anew, or put back from copies | Export to another folder |
| `import` has `--keep-open` | Give it in a job whose model goes on with the streams, as [docs/slurm.md](../docs/slurm.md) now does |
| A step that is partly imported turns incomplete 20 s after its import has stopped | Repeat the import, and have readers call again |
| After a rewind over lost steps, an export to the folder that has them exits with 1, until they are imported or a writer goes on | Finish the import first, or export to another folder |
| After an import into a cluster that may have lost streams, consumers get `data_lost` unless the model goes on with the very next step | Rewind to the model's checkpoint, or run `sluice forget` before the import |
| Holes among 64-bit integers have another mark in each step | Take it from Zarr's `fill_value` |

#### Python, Fortran and files

- A put fails if its bytes change while they are sent, and `sluice put` reads its files again before it seals.
- Python skips no step and drops no put or release after an interrupt or a timeout, and `to_xarray` gives xarray's own answers for backward slices, picked coordinates and integer times.
- Fortran reads strided and associated arguments rightly, or refuses them.
- A client's lease, timeouts and interrupts go on while it checks or plans large index lists, or finds or fills holes. Finding holes no longer takes quadratic time, and `to_xarray` looks only within its selection. C++ gains `OpenStep::HolesWithin` and `Client::cluster_id`.
- Running out of memory fails a call with `system`, instead of hanging or aborting the program. A hung folder of `cluster.json` no longer blocks calls.
- A program can end while a Python daemon thread is in a call, and C calls may fail in an `atexit` handler.
- Python keeps the value of a `(str, Enum)` attribute, and refuses lists and fill values of NumPy integers that it would change. `close` and `detach` end by a timeout that they are given.
- A pickled variable opens its step when it is read, so a freed step raises in the task instead of hanging its pool. Workers can read a new cluster in an old one's folder.
- Transfers of an old step no longer starve a newer one on their host. A client has three threads for large calls in all, not three for each priority, and a passing one for long work on lists or to read the cluster file.
- Fortran puts and gets unsigned arrays, with `unsigned=.true.`.
- The client no longer ends its program if the flow file is truncated, takes no descriptor below 3, and does not grow with each stream name.
- A Python worker reads again after it ran out of memory, and a loop does not release a step that was given to `dask.delayed`.
- Under gfortran 12, a pointer to text components is refused, and not misread.
- Python refuses an iterator that a failed call has used up. Repeating a `put` with it sealed an empty put.
- Under flang, texts of assumed size are refused. They made an empty attribute.

| What changed | What to do |
|---|---|
| A Python loop or `with` block no longer releases a step that was pickled, given to dask or wrapped by `to_xarray(lazy=True)`. It raises instead | Call `step.release()` once you have the results |
| Python refuses to put any object whose values are masked, and to read into an array that hides elements | Put `.filled(value)`, and read into `.data` |
| gfortran refuses a `sluice_piece` with a vector subscript, which stored freed memory | Copy the section, or use an index list |
| Fortran's `request%wait` gives the same failure until the request is started again | After a retryable status, repeat `start_put` or `start_get` |
| Unpickling a variable no longer raises if its step has gone | Catch the error around the read |
| Checking and planning index lists now counts against a call's timeout | Raise the timeout of the first put or get of a mesh with hundreds of millions of cells |
| `Holes` may cut the same elements into other boxes | Do not depend on their shapes |
| An array of nine axes gives `too_large` in C and Fortran, as in C++ | Expect that, and not `invalid_argument` |
| Ranks share their host's flow budget through System V shared memory | Give containers one IPC namespace, or each has its own budget |
| In Python, any error of a `start_put` that nobody waited for comes from the later call as the `__cause__` of a `CancelledError`. It used to pass for that call's own | To catch it by its class, wait for the put |
| A Python loop or block raises too if dask has wrapped one of the step's reading methods or views, or such a method is still held and has not been called | Call `step.release()` |

#### ADIOS2

- Fortran sections and other temporaries arrive intact. A program that appends at each output keeps every step. A new writer never discards a step unless `FirstStep` says so (C++ has `Client::NewAttemptIfRead` for this).
- Block numbers, shapes that are set late, attributes that any rank changes, handles to attributes and `BetweenStepPairs` are as with BP5.
- A reader waits for a writer that has opened, reads on when a later job appends, gets past lost steps in its next run, and reads native steps with holes. `Close` no longer hangs when a rank has put nothing.
- A call that fails does so on every rank. A program that goes on after an exception no longer mixes two steps, frees one unread or leaves one unreleased. A stream's first run is no rewind. An early reader of a second run waits even if its group is new. A get throws when too many of its step's nodes stay away.
- A late reader rank no longer takes the news of a rewind, and `EndStep` frees no step after a `BeginStep` that threw.
- Ranks that take turns to append keep each other's steps. A failed release throws on every rank, and a timed `BeginStep` throws on a dead cluster.
- A `BlocksInfo` that is repeated after an outage lists the blocks. A local value that is put twice, and a global value's `Min` and `Max`, are as with BP5.
- With `FirstStep` set, an `Open` by ranks that had not opened the stream keeps what the job's other ranks have put.

| What changed | What to do |
|---|---|
| ADIOS2's deferred puts copy, so a rank holds its step twice until `EndStep` | If memory is short, and your arrays last unchanged until `EndStep`, set `DeferredPuts=Borrow` |
| An ADIOS2 reader's `Close` no longer releases the open step | Call `EndStep` when you are done with a step |
| An ADIOS2 writer's run begins in `Open`, which now throws if the stream has unread steps. `FirstStep` discards only at a program's first `Open` of a stream | To add steps later, open with `Append`. To write a new version before the last is read, use another name |
| An ADIOS2 reader's first `BeginStep` throws, once, if the writer went back to a step above 0 that its group had reached | Discard your results from that step on, and call or run again |
| ADIOS2 calls throw once the cluster has been away for one to two times `OpenTimeoutSecs` | Raise it to outwait longer outages |
| ADIOS2 ranks that put one array whole, with different values, are refused | Put it from one rank, or as a local array |
| Where ADIOS2 ranks set one attribute differently in a step, readers get a higher rank's, as with BP5, and no longer rank 0's | Set it on one rank |
| An ADIOS2 writer takes no more steps after an `EndStep` that failed or was refused | Close it, and open the stream with `Append` |
| An ADIOS2 reader's `EndStep` throws, and keeps the step, if a `Get` or `BlocksInfo` in it has failed and has not succeeded since | Repeat that call |
| Under a launcher that sets no `PMIX_NAMESPACE`, an ADIOS2 restart at the same `FirstStep` is refused if its first `Open` is on other ranks than the last run's | Run `sluice rewind` first |

### 0.2.0

This release adds index lists, observers, attributes, the ADIOS2 plugin, and export and import.

#### Upgrading from 0.1.0

The wire protocol and the ledger are now at [version 2](../docs/formats.md#versions), so old and new programs refuse each other.

1. Stop every node with SIGTERM. Do not use `sluice down`, which deletes the steps.
2. Install the new release. Compile C++ and Fortran clients again, give C ones the new shared library, and reinstall the Python package.
3. Start every node with the options that it had. The cluster opens with all its steps, and cannot go back to 0.1.0.

| What changed | What to do |
|---|---|
| `sluice down` refuses while the cluster holds unreleased steps. So do `up`, `node` and `remove`, where they would delete some | Add `--discard` where a script means to throw them away |
| `RemoveNode`, in C, C++ and Python, fails with `conflict` while an unreleased step may need the node | Abort those steps first, or use `sluice remove --discard` or C++'s `DiscardNode` |
| A consumer that restarts is told of a rewind that discarded steps which its group had reached | Handle `rewound` in consumers that restart with the model. In scripts, `next`, `get` and `release` exit with 5 for it |
| A consumer that ends on `rewound` or `data_lost`, without another call, is told again when it restarts | Call again after discarding the results, or call the reader's `confirm` |
| The command exits with 6 for lost data, in place of 1 | Test for any code but 0, or for 6 too |
| Finished streams are no longer forgotten, so past [a limit](../docs/limits.md#what-a-stream-remembers) new names are refused | Run `sluice forget` now and then on a cluster that sees that many |
| A `--memory` that does not fit in `/dev/shm` is refused, and the default is fitted to it | To keep the arena on a disk, as a node used to do by itself, give `--memory-dir` |
| If flash gives a step back more slowly than the model makes one, puts wait for the readers until 3 s before their timeout | A reader that waits for the model to get ahead should wait in `Open` of that later step |
| Each node keeps a copy of the ledger in its own folder | Keep that folder writable |
| The ledger borrows memory when it needs more, unless `--ledger-memory` is set | Leave that option out of new clusters |
| `to_xarray` decodes CF times, and brings the coordinates of the arrays that are named | To keep units such as `days since 2000-01-01` as numbers, pass `decode_times=False` |
| `to_xarray` gives NaN for holes and fill values | To get the fill value itself, index the variable or call `read` |
| `sluice bench` puts `scatter` through index lists, and no longer raises the ledger's memory for it | To put boxes, set `boxes` |
| The build takes only libraft 0.22.1 | See [Installing](../docs/install.md#libraft-from-its-source) |

#### Safer

- [Steps on flash survive a reboot](../docs/recovery.md) of most or all hosts. Whatever was only in memory is reported as `data_lost`.
- A step that has lost more than its parity covers shows as [`lost`](../docs/recovery.md#lost-steps), and no longer keeps nodes `recovering` or memory full.
- A cluster that is [put back from copies](../docs/recovery.md#folders-that-are-moved-or-put-back) of its folders learns of that from its clients, and reports `data_lost`.
- A cluster that has lost every disk starts again, and tells its clients, also if some of its founders had left.
- `sluice status` does not call a restarted node a voter until it has its vote again.
- Nodes [check their flash](../docs/flash.md#bad-flash) in the background, and rebuild bad copies.
- A live producer or reader no longer loses its lease because its gateway stalls.
- Nodes compare their copies of the ledger. One that differs stops answering and reloads it.
- A deleted or full memory folder no longer stops a node from voting, and zeros at the end of its log no longer discard the log.
- A node that is short of file descriptors [refuses further clients](../docs/cluster.md#limits-of-the-host), and keeps serving the others.
- `sluice put` refuses a pipe as soon as it goes past the step's end, or if the stream is rewound while it reads.
- Idle streams give up their claim on memory, rewound ones no longer fill the ledger, and finished ones still refuse a repeated step.
- Nodes find an address where host names do not resolve, and a large `ulimit -s` no longer stops threads from starting.
- A suspended job's calls do not time out, and a rank among many busy threads keeps its lease. Each client has one more thread for that.
- The Fortran module works under the flags of old models, such as `-fno-realloc-lhs` and `-fno-automatic`.

### 0.1.0

The first release.

- Streams of steps, with N-dimensional arrays that any ranks put and any others get, in boxes of their own choosing.
- Puts striped with parity across hosts, a replicated ledger, spilling to flash, and back-pressure.
- Clients for C++, C, Fortran and Python, and the `sluice` command.

The wire protocol, the ledger, its log file, stored fragments and `cluster.json` are each at
[format version](../docs/formats.md#versions) 1.
