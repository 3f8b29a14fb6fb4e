# What earlier releases added and mended

[The changelog](../CHANGELOG.md) keeps their upgrade steps, and what they may have lost or got wrong. This is the rest, as each release listed it.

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

- Puts are [packed](../docs/packing.md) without loss when the link is the limit or a backlog builds up. They stay packed in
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
  a page of [recipes](../docs/recipes.md).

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
- A [deep backlog](../docs/deep-backlogs.md) of many ranks no longer fills the ledger, or delays noticing a dead node. A
  backlog of small steps can grow until memory is full.
- A [large node](../docs/full-nodes.md) serves while it allocates its memory, and a restarted one while it verifies it.
- All nodes share the repair of one that returns empty, and `repaired_bytes` counts on the node that did the work. Above
  16 nodes, large puts are spread so that repair uses all links, and more pairs of nodes therefore share a stripe.
  Planning a repair no longer delays calls.

### Other fixes

- A running rank is no longer called lost because its gateway nodes are silent or cut off. In return, while nodes are
  silent or dead, a dead rank is reported 0.5 s late, or
  [later in a very large job](../docs/internals/calls.md#leases-while-nodes-are-down).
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
- [A slow or silent node is avoided](../docs/sick-nodes.md) until it recovers. `status` and the metrics name it and say why, and workloads
  have a `slow_node` event.
- A run's first step is quicker, since its connections start sooner and at full speed.
- A crowd that reads one small region is served by many nodes.
- A step [leaves memory](../docs/flash.md) only if that saves the model time, and nodes read evicted steps ahead.
- Repair gives way to puts.
- The ledger is about a third of its former size, and holds repeated boxes once. A step of many ranks adds half as much to its log.
