# Nodes in detail

These cases go beyond [Running on a cluster](../../docs/cluster.md) and [Recovery](../../docs/recovery.md).

## Starting

A new node joins the cluster once it has allocated 1 GiB of its memory, or a 56th if that is more. It allocates the rest
while it serves, on up to eight threads. No page is used before it is allocated, so a full `/dev/shm` cannot kill the
node.

That file system can fill up meanwhile, for example when a host's nodes start together and ask for more than fits. The
node then works with less room, and takes the rest once there is space. Its log says so, and `sluice status` shows the
memory that it has. It always leaves half of the ledger's memory free there, for the ledger's log.

## Restarting

A restarted node serves as soon as it has read the header of each fragment. It verifies each fragment before using it,
and verifies the rest in the background. Until all are verified and the bad ones are rebuilt, `sluice status` shows the
node as `recovering` and the cluster as not protected. A voter is also `recovering` until it has the ledger's log and
its vote again.

## Returning empty

To rebuild a fragment, a node reads the rest of its stripe, which is usually eight times as much. So the other nodes
help a node that lacks at least 512 full fragments, or 128 MiB by default.

| Cluster | Who rebuilds | What sets the pace |
|---|---|---|
| Any | Another node of each stripe, which sends the finished fragment | The returning node's link, and its flash for spilled steps |
| 16 nodes or more, with free memory for twice what the node held | All other nodes too, which keep what they rebuild | The links of all nodes |

In the second case the node stays emptier than the others until those steps are released. Repair runs on up to eight
threads a node. It gives way to puts and gets, and takes the whole link once a node has served none for 150 ms.

## Memory

By default, the nodes that first start on a host share half of its RAM, or half of the job's limit. If a limit applies
only to their own container or systemd unit, they share three quarters of it. Both `memory.max` and `memory.high` count as
limits, and programs that are already running keep what they have. The default is at most nine tenths of the room in
`/dev/shm`, and a size that cannot fit there is refused.

About nine tenths of `--memory` holds data: 453 MiB of 512, or 191 GiB of 200. The
[ledger's](../../docs/limits.md#the-ledgers-memory) share is 8 MiB and a fortieth, plus 384 KiB for each founding node past 16, up
to an eighth.

The data is in the **arena**, a file in `/dev/shm` that is allocated in full as the node starts, or
[as soon as there is room](#starting). It outlives the process, but [not a reboot](../../docs/recovery.md). Two things
can go wrong with that file system:

- **systemd's `RemoveIPC` deletes the files at logout.** The node notices within a second, and pauses to write its memory
  back, which takes longer the more it has. The cluster is not protected meanwhile. On such hosts, give `--memory-dir` another memory file system.
- **Something else fills it.** A voter keeps the ledger's log in its state folder until there is room again, which
  slows every call. If that is full too, it stops voting.

| What | Limit |
|---|---|
| Nodes | 3 to 4,096, with ids from 0 to 4,095 |
| A node's memory for data | 1 TiB |
| Calls in progress on one node | 2,048, and at least one more for each 2 MiB of that memory. Clients retry further calls by themselves. A client's puts that wait for the same step count as one |
| Clients that have one node as their gateway | 2,000, and 0.58 more for each MiB of that memory, if [open files](../../docs/cluster.md#limits-of-the-host) allow. Half as many again may move there from a node that fails |
| `cluster.json` | 4 MiB, with a cluster id of 64 bytes and host names of 253 |

| Event | When it happens |
|---|---|
| A call times out | By default, after [60 s in which nothing moves](../../docs/model.md#timeouts). With no quorum, a call ends up to 1 s after its timeout |
| A step that receives nothing becomes incomplete | After its fill timeout, which is 30 s by default, and may be from 1 ms to 365 days |
| A silent reader's pins end, or a pin that its client no longer lists | After 3 s |
| A silent writer is lost | After the fill timeout, or 2 s if that is longer. Readers of a step that lacks its seal are told at once. The step becomes `incomplete` 500 ms after its last put |
| A transfer goes around a silent node | After 150 ms. It waits longer if other nodes are slow too, and 4 s if there is no other way |
| A silent node is declared dead, and repair starts | After 5 s |
| The fragments of a put that never finished are dropped | After 60 s, or 5 s on a full node |
| A connection to a host that has vanished fails | After 30 s |

A step of fewer than about 60 puts keeps its catalog in the ledger, on every node. The ledger borrows the memory for
that from the room for data, and returns it as steps are freed. This has four consequences:

- **The backlog stops when its data and records together fill memory.** Records never go to flash. On 12 nodes, they are
  about a third of the total for steps of 48 puts of 4 KiB.
- **The loan has limits.** All loans together may take three quarters of a node's memory for data, and this one stops
  growing when the ledger reaches 5 GiB. Nothing is borrowed if any node has `--ledger-memory`.
- **A stream that starts later may have to wait** for the backlog's reader, although streams that already have
  [a window](../../docs/admission.md#the-rule) keep it. Give the backlog's stream a [quota](../../docs/admission.md#quotas) to prevent that.
- **A dead node is noticed later** once the ledger passes 200 MiB, which is about 12,000 such steps.

A step is **needed** if it is its stream's oldest, follows only steps that a reader has open, or lies in a declared
window. Such a step waits only for bytes that are stored, and for other streams' **floors**. A floor is one step, or the
declared window. A stream keeps it until the stream is closed or has [long been idle](room.md#how-a-window-is-estimated),
even if its producers crash. But a crashed stream that declared no window loses it once all its steps are on flash.

Room that is promised but still empty goes to a needed step. So a rank that has run ahead of the others may be paused.
It keeps the puts that it has made, and goes on when there is room again. A new stream's first step takes nothing from
another stream's window, unless memory is too small for both.

## Changing the nodes

Clients and joining nodes find the cluster through the nodes that `cluster.json` lists, so one of those must be running.
Draining or removing a node rewrites that list. **Without a shared folder, copy the rewritten file to every node and
client** before the last node of the old list goes. If every listed node is lost, add a running one by hand, as in
`"nodes": [{"id": 7, "address": "eta:7000"}]`. A node that you listed in `sluice init` must restart at its old address.

### Growing to three hosts

A cluster that began on one or two hosts makes hosts its domains once a third has joined, and moves fragments to match.
It goes back to nodes if you drain or remove a host again. `sluice status` calls it not protected, and says why, in two
cases:

- **Stripes across hosts would halve the room, or not hold the open streams' windows**, as when the third host is much
  smaller. Nodes then stay the domains. The cluster looks again whenever a node starts.
- **An older step has wider stripes than there are hosts.** It survives the loss of one node, but is not repaired after
  that. Release it, or add hosts.

### A drain that waits

A drain begins only when the remaining nodes can protect every step. They must span as many failure domains as the
widest stripe, and have room on flash for the steps that are there. Otherwise the drain waits for those steps to be
released, and is refused if that takes longer than `--wait`.

With `--parity 2` in four domains, the node begins to leave at once, so that new steps do without it. It keeps its parts
of the older steps until they are released or another node is added.

Running `up` again starts the nodes that are not running, with their data, except for drained or removed ones. It also
finishes an interrupted `up` or `add`. You may then give a larger `--nodes`, another `--accept-loss-after`, or a new
`--flash-dir` or `--memory-dir` to which you have moved the data. Any other change of setting is refused.

In one folder, these commands take turns. A first `up` that fails removes its cluster, unless that has taken a put. You
can move a stopped cluster's folder, but a copy does not start while its original exists.

`clean` counts a cluster as dead if none of its nodes runs on this host. It tells whose flash a folder holds by an
extended attribute, if the file system has those.

A command asks the cluster for such steps, and if no quorum answers, it looks at the nodes' files. It also refuses when
it cannot tell, as when a node was killed on another host, or a node's record or log is unreadable or gone. While any
step is unreleased, every node's files are needed, because a [salvage](../../docs/recovery.md#salvage) counts the nodes' copies of
the ledger.

| The command that refuses | How to keep the steps |
|---|---|
| `down` | Read and release them, or [export](../../docs/export.md) them and then give `--discard`. The cluster keeps running, even if a put arrived just as it was being stopped |
| `down` or `init --force`, on the folder that `init` wrote | Run it while the cluster runs and has no unreleased step |
| `up` or `node`, when [data is not where it was](../../docs/cluster.md#devices-that-are-mounted-late) | Start it on the old host, or with the old folder |
| `up`, over a dead or moved cluster | Start that cluster again, from its new path if it was moved |
| `node --dir`, over another run, or on another host than the one where it was killed | Start the nodes with the old `--run`, on the old hosts |
| `remove`, while a step lacks more nodes than its parity covers | Start those nodes, or repair their flash |

A node that is removed deletes its files only if no step has a part there, and only then does `drain` exit with 0.

## Networks

Without that option, a node reads its cards' speeds from `/sys/class/net/CARD/speed`, and ignores the speeds of bridges
such as `docker0` and tunnels such as `tun0`. If its listed card reports no speed, as is usual in a virtual machine, it
offers no other card. Nor does it offer a card that has had no link at any of its starts.

A node can start while a card has no link, but not while it has no address, so take such a card out of `--interface`.
Nodes that meet in a shared folder write all their cards into `cluster.json`. A file from `sluice init` has only the
addresses that you listed, so a new client must be able to reach one of those.

## Names, addresses and ports

A process waits for each name's lookup only once. It then uses the last answer while it asks again, and tries all of
the name's addresses, 40 ms apart.

If a node starts without the address that it had chosen, and has no route to the others, it waits for its network for
up to `--wait`. If the port that it had chosen is taken, it chooses another.

Nodes can use IPv6, but a link-local address cannot be one of several cards. Metrics need IPv4 where libcivetweb was
built without IPv6, as Debian's is. They are served on the first address that `--interface` names.

## Shunning

While a node is shunned, puts and clients go to other nodes, gets rebuild its part from parity if that is quicker, and
it stops being the leader. Stripes keep their parity. Its data stays, and counts as protecting unless the node is
`silent`. Nothing is repaired unless it is declared dead. Puts still use a slow node if their step might not fit
without its memory.

Nodes ping each other and compare the times, so load that slows them all counts against none. A node that is always late
is shunned in about 0.3 s, and a silent one in 0.1 s. Small delays are ignored: the delay must reach a sixteenth of a
step's time, or 250 ms, unless the node has fallen far behind in the bytes that it moves.

A node is taken back about 2 s after it recovers, or up to a minute after if it keeps relapsing. A starved node often
looks well once it has no work, so expect a few relapses.

- Many hosts that are slow at once look like load, and are not shunned.
- Only the data threads are watched. Slow flash, or a stuck control thread, is left to the [timeouts](../../docs/limits.md).
- A link that drops only large packets is found in about a second, by pings of 9 KiB. One that passes packets of that
  size but no larger is not.
- A node that only some hosts reach badly is not shunned. Their clients go around it by themselves.
- A healthy node is shunned for a few seconds if its machine stalls for over 0.1 s, or is busy with other work between
  steps.
- While a node is avoided, every reader rebuilds its part from parity. With a crowd on a small region, that has added up
  to 12% to the traffic.

## Salvage and foundings

| Who | What they get |
|---|---|
| A writer from before | `data_lost`, from every call |
| A new writer | `data_lost`, until the stream is rewound to any step |
| A reader from before | `data_lost` once, with the first step in doubt. It may call again |
| A new reader's `Next` | `data_lost` once for each consumer, unless the stream was rewound to the first step in doubt or before it. Then it gets the steps that were kept |
| A reader of a step that was open | The step's bytes if it was kept, and otherwise `data_lost`. Its release succeeds |
| An `Open` of a step that was neither kept nor freed | `data_lost` |
| An observer with no step to open | `data_lost`, until the stream is rewound |
| A rewind or an abort that was under way | Success or `data_lost`. Repeat it after the error |
| Readers and new writers of a new stream, or of a closed one whose steps were all kept or released | Nothing unusual |

A step that only groups with a `max_lag` still held is lost to those alone, so they may be told of an earlier first step
than the others. A step that all its groups had released, and that `keep_newest` kept, is lost only to observers.

### Missing memory

A container may start with a `/dev/shm` of its own while the last one is still on its host. So a node counts its memory as
gone only if its host has rebooted, or the folder was deleted from its file system. If it finds another file system there
and the other voters can go on, the node is rebuilt. If the ledger would have to be salvaged, the cluster waits and names
the nodes. Start them with their earlier memory, or accept the loss as above. Nothing is awaited after a clean stop that
left no step only in memory, or once the `sluice discard-on-exit` that held the memory has ended.

If the voters go on, but more nodes lack their memory than the parity covers, gets of their steps fail with `unavailable`,
and `sluice status` names the nodes. If that memory is gone for good, release, abort or rewind those steps.
`--accept-loss-after` makes them `data_lost` after its time.

Give a container the same `--memory-dir` volume at every start. One whose memory ends with it needs
`--accept-loss-after`, or `--discard-on-exit`. If it gets a new boot id as well as a new `/dev/shm`, that counts as a reboot.

### Founding anew

If all nodes start with empty folders, they must decide whether the cluster is new or its disks are missing. For that,
they leave notes named `cluster.founded*` beside `cluster.json`. So keep the cluster file on another disk than the state
folders, in a folder where the nodes can write. `sluice down` removes a node's notes along with its data.

Empty nodes start a new cluster by themselves if there is no note, or if the notes show that the last cluster stopped
with nothing unreleased. Otherwise they wait for their folders, as above. If your jobs reuse a file from `sluice init`
on cleared disks, give `--accept-loss-after`, in case one job is killed. That also waits for the nodes that had joined,
except in another Slurm job.

If the cluster file's folder is read-only or full, empty nodes always wait. Let them write there and restart them, or
accept the loss and run `sluice forget`. Nodes also need that folder if you restart so many of them with new state
folders at once that no more keep theirs than the parity covers. Until they can write there,
calls that wait for the disks fail.

Nodes of two unrelated foundings stay apart, and neither side deletes the other's steps. `sluice status` names the other
side's nodes, and each side may lack streams from then on. To join them, export what you need from one side, clear its nodes with `sluice down --discard`, and start
them again.

If you restore the folders from a backup, restore `cluster.founded*` with them, or delete it. The cluster finds out that
it has gone back in time when it meets a flash folder, a client or a node that saw the later state, however late. Every
stream is then in doubt, as after a salvage, and the complete steps stay readable. Such a node keeps its copy
of the later ledger as `ledger/ledger.copy-through-*`, and the spill files of its steps stay until `sluice forget`.

A node that joins with the flash of an unrelated founding, such as the last job's, puts nothing in doubt. Those spill files
go at the next `sluice forget` at the latest.

If one node's folder has another history than the rest, a salvage waits and names that folder as missing. Empty that
node's `ledger` folder to go on without it, or accept the loss. Either keeps the durable steps.

## Upgrading from the first releases

## From release 0.3.0

When more state folders were missing than the parity covers, 0.3.0 went on without them and their steps. If your cluster
is still missing such folders, it waits for them after the upgrade, and `sluice status` names their nodes. Meanwhile it
serves only the streams that 0.3.0 wrote or rewound without those folders. Calls on other streams, including new ones,
get `unavailable`, and so do `sluice forget`, `drain` and `remove`. Nothing is deleted.

- **If the true folders still exist,** restart the nodes with them one at a time, and wait each time until
  `sluice status` shows the node as `up`. Their steps on flash come back, apart from those that have ended. If no step
  was put meanwhile, or all such steps are released, you can restart the nodes together.
- **If they are gone for good,** run `sluice recover --accept-loss`, or use
  [`--accept-loss-after`](../../docs/recovery.md#missing-folders). Their steps then report `data_lost`, and their files stay until
  `sluice forget`.

A cgroup's `memory.high` now counts as a limit, and a node with more memory than that does not start. Raise a service's
`MemoryHigh` to its node's size before you upgrade.

## From release 0.2.0

An import that 0.2.0 began cannot be repeated after the upgrade, so finish it first. That release imported by plain
puts, and nothing shows whether a step that it left is the export's or a model's. The repeat therefore refuses, and
changes nothing. To go on, rewind the stream to the export's first step and import again. Consumers are then told of the
rewind, and read those steps again.

## From release 0.1.0

That release kept its ledger only in memory. If most hosts reboot after it has stopped, and before the new release has
started once, all its steps are lost, including those on flash. The spill files cannot stand in for the ledger, since
they do not say which steps were rewound. So start the new release straight after the stop, and wait until
`sluice status` says that the cluster is protected.

After such a reboot the new release serves and deletes nothing, and says that
[folders are missing](../../docs/recovery.md#missing-folders). `sluice recover --accept-loss` goes on, and readers then get
`data_lost`. If every host rebooted, use `sluice down --discard`.

Upgrade a cluster of 0.1.0 before you move its folder. Sluice cannot tell whether such a folder was moved or copied, and
a copy would take the original's memory.
