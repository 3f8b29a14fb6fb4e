# Folders and mounts

Read this if you work on how a node finds its data, or if a node waits for a folder and
[Running on a cluster](../../docs/cluster.md#devices-that-are-mounted-late) does not say why.
[The journal](../folders-and-mounts.md) has the reasons.

## Following mounts

A node's state folder and its flash folder each have a random identity, and the node records the mount point that each
lies on. It looks at its paths five times a second. After a change, it starts again within its own process, with its
memory as it was. It does the same to write back an arena that was deleted, as by `RemoveIPC`, and serves nothing for as long as that lacks room. While its arena is moved or covered by a
mount, it follows no change, and the cluster is not protected.

| Where a path leads | What the node does |
|---|---|
| To a mount point with nothing mounted | It waits. An accepted loss, or a restart with `--discard` or another path, ends the wait |
| The same, with the folder that was once copied to the device still beneath it | The same. A node counts its starts in its folders, and takes the covered one only if its last start used that, or what it was copied from |
| To a container's volume that is now another folder of its host, as when that lacks the device | The same, unless the two folders' paths differ only in digits or have the same length, as those made for each job or pod do |
| To a folder of its own | It goes on from that. It joins all the flash folders of its own that it finds there into one |
| To a new, empty device, on the same mount point or wherever the path now points | It makes new folders, and rebuilds from parity |
| To a device that has been mounted over the folder that it was using | It makes new folders there, and copies its spill files to them. The covered files stay where they are. If they would not fit, it waits until there is room or the device is unmounted |
| To a second file system on top of the same mount point | It writes nothing, and waits until its folder is back |
| Nowhere, since the folder was moved or its device has failed | The same. If only its flash is gone, it counts as protecting again once all that was there has been [rebuilt](flash.md#checking-flash) |
| To its folder from another founding | It goes on running without that folder, and leaves `rival.json` there. Every later start refuses and names both foundings, until one is given `--discard` |
| The same, if the cluster was since founded anew, and that folder's ledger has no step on flash, subscription or quota | It sets that ledger aside, and goes on in the folder |
| To its flash from before the cluster was founded anew | It makes a new folder beside that, and leaves the old one to `sluice clean` |

A node waits only 20 s for a device if it was last stopped with no step unreleased or kept on flash, and with no
subscription or quota, since the device may have been mounted for the last job alone. It goes on waiting if its host has rebooted and the cluster has its ledger. A node
never waits for a mount point of another host, unless it has a volume there too, as a new container does.

Suppose that a device is first mounted over a node's folder, and the node is killed or loses power before it has copied
its files. Those then stay beneath the mount point. What parity cannot rebuild is `unavailable`, and `sluice status`
names the folders. Stop the node, and copy them to the device. If they were on `/`, then `mount --bind / /mnt` shows
them.

## Starting without the state folder

Without its state folder, a node learns its mount points from `cluster.node-ID`, which is a copy of its record beside
the cluster file. If it could not write that copy, it starts as an empty node beneath the mount point, and changes to
its true folder once that is mounted. It leaves `forwarding.json` in the covered folder, which tells a later start to
wait. If all nodes start in that way, they cannot tell whether the cluster is new, and
[wait](../../docs/recovery.md#founding-anew).

A node that has fragments but lacks its state folder joins only the founding that it has noted, or one that has accepted
its loss.

With `--dir`, the cluster file is on the same device as the state folders, so that device must be mounted first.

## A missing flash folder

If the device is mounted, but the node's folder in `--flash-dir` is missing, the folder may have been purged or only
moved. The node makes a new one, and takes the old one back if it returns. It protects nothing until all that the folder
may hold is on flash again or freed, and what parity cannot rebuild is `unavailable` meanwhile. A drain waits for the
folder too, even for a released step that is kept only for observers. A restart with `--discard` declares the folder
lost.

Flash that is missing from the state folder itself counts as deleted. If it was moved out, a later start with that
`--flash-dir` takes it back.

## Refusing to start

[The manual](../../docs/cluster.md#devices-that-are-mounted-late) lists when a node refuses to start. There are two refinements.
A node with `--dir` that last ran on another host always refuses while no node of its cluster answers, since it may
belong to another job. A node whose state folder has no record does not refuse if its memory was last used from this
very path.

A node also refuses a copy of its state folder on a new mount if it has run in the covered original since.

Founders that have all left, and are started again with the old cluster file, do not found a second cluster as long as
one of them still has its state folder.
