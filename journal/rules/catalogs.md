# Catalogs

Read this if you work on how the records of a [deep backlog](../../docs/limits.md#the-ledgers-memory) leave the ledger and come back.
[The journal](../catalogs.md) has the reasons.

While a step's catalog is away, the ledger keeps a summary with what it needs for decisions, such as the step's pins,
its releases and each node's share of its bytes. Once the ledger is a quarter full, it borrows from the arenas for those
summaries and for small steps. That loan takes only what the windows and the reserve for a lost host leave.

## Which catalogs leave

| Step | What happens to its catalog |
|---|---|
| It is unfinished | It stays |
| It is not open, and is larger than the ledger's own budget | It leaves if a step waits for memory, and the nodes already keep a loan for another's return |
| It is open, or its stream's oldest | It stays, unless a step that readers need finds no room in the ledger. An open one leaves only for its own stream's next step. One that has come back may give way to others that are wanted |
| It is next to be read, or its stream's newest | It stays, unless a step waits for room in the ledger |
| It is too small to save 16 KiB, which is about 60 puts | It stays, and borrows memory |
| Any other | It leaves once such catalogs take 16 MiB or a quarter of the ledger's budget, or the ledger is three eighths full. Those that will be read last leave first |

## Where they go

A catalog is cut into pages of 64 KiB. Each page goes to five nodes in different failure domains, or to every domain of
a smaller cluster. A node keeps its pages twice: in its memory folder, and synced in its state folder. The ledger drops
the catalog only when every holder has both copies, and it keeps each page's checksum.

Pages leave room on the disk for the ledger's copy. A node whose disk hangs or is full is passed over after 2 s. A page
needs two more domains than the parity, or all that are up. With fewer working disks, catalogs stay in the ledger, and a
backlog waits when that is full.

The ledger then borrows memory for catalogs that have been repaired. If it cannot, they leave all the same, and holders
whose disks fail keep their pages only in memory until the disks work again. The catalog of a spilled step still needs
one more disk than the parity, as the ledger's own copy does. Without those, repair and export wait at that step until
it is released or the disks work.

`sluice down` and `sluice clean` delete the pages along with the ledger's copy. `--discard-on-exit` deletes the pages,
and leaves that copy.

## How they come back

An open, a get or a repeated put brings the catalog back into the ledger, and waits for that. Catalogs come back while
they fit the ledger's budget, and take turns beyond that. Repair holds up to 64 MiB of them at once, for which it
borrows up to about a tenth of each node's memory, if that is free.

One catalog can always return. The nodes keep what the largest one that is away would have to borrow, and no step gets
that memory. The rest of it, which is at most three quarters of the ledger's own budget, may exceed that budget. Calls
and repair each have one catalog at a time, or take turns if memory holds only one.

A step that is freed while its catalog is away is not remembered. So a repeat of one of its puts gets `already_freed`,
unless that put is the rank's last.

A node checks its fragments against a sum in the ledger, and spills them, without the catalog. It asks for the catalog
only when they differ, or when a node has died or is leaving.

| Event | What happens |
|---|---|
| A node dies, drains or returns empty | The catalogs come back a few at a time, and their steps are repaired. Each is then written anew, to nodes that are up |
| A holder is silent | The next one sends its page after about 0.3 s |
| A copy is damaged | The node repairs it from its other copy when it starts, serves the page or checks it. If both copies are bad, the catalog is written anew |
| A copy on disk is gone, and cannot be written again | The cluster is not protected. The step is not durable unless each page is on one more disk than the parity |
| Every host reboots | The pages are read from disk, so [durable steps](../../docs/flash.md#durable-steps) are kept |
| Every holder of a page is down | Calls for that step get `unavailable`, which names the nodes |
| Every holder has lost both copies, or is removed | The whole step is `lost`, and opening it fails with `data_lost`. Release it by its number to go on |

A node checks one file of pages a second, and notices a deleted one within 2 s.

While a catalog is away, `sluice status` cannot see its step's stripes. It counts the step as unreadable when more of
the step's failure domains are absent than the parity covers, even if no single stripe lacks that many. `sluice drain`
likewise checks the room on flash for such a step only in total.
