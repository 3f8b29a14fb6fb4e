# Finding rot before it meets a second fault

**Problem.** A bad copy on flash was found only by a read of that very copy. With all of one node's flash rotten, a get
repaired the one step that it read, and the status went back to protected. Rot on a second node 30 s later then lost the
other steps. Separately, deleted spill files counted as a failing device, so gets past the parity said "try again" for ever.

**Choice.** One scrubber with two paces. It is gentle until anyone meets a sign of loss. Then it runs flat out, and the node
reports itself unsound, until a whole pass finds nothing new.

## What to walk

| Option | Verdict |
|---|---|
| Each file, parsed as a restart does (on paper) | The index does not list a file's fragments. Finding the victims would take a walk of every table for each bad file, and a rotten device has 700,000 |
| **Each fragment, through the path that a read takes** | One rule decides what is bad. A turn is 256 KiB, not 2 MiB, so a reader of a 2 MiB/s device waits an eighth of a second behind it |

Walking fragments does not check a segment's marks, which have no checksum and matter only after a restart. Discarding a
sound record for a bad mark would destroy a good copy. Instead the parser also looks at the first record's place, and just
after each sound record. Payload still cannot pose as a record, since both are places where one was written.

A node with under 1.5 MiB on flash would have been scrubbed from its page cache for ever, so each step's turn empties that.

## When a check is over

I first meant to track whether a reader's find lay behind the scrubber or ahead of it. "Repeat until a pass is clean" needs
one counter, and also covers a device that is still decaying. It costs a second pass, over what is left.

Scrubbing exposed an older fault. A fragment that was unreadable on flash and still in memory was rebuilt without end,
because the store answered that it held it. Gets never read such a copy. The flash copy is now dropped and written again.

## What proves a file gone

`ENOENT` alone does not: a folder that is renamed or unmounted gives it too, on every node at once, and discarding would
then destroy good data. The node keeps its folder open, and that descriptor follows the folder. A file is gone only if it is
missing there as well. A file that ends early is proof too. Either must show in two of three attempts, like a bad checksum.

## Power loss

A segment was already synced, renamed and its folder synced before it counted. Two gaps were left, found by reading: the
folder's own name was never synced, and a process killed between the rename and the sync left a file that its successor
would count. Opening a folder now syncs it and its parents.

## Reading ahead went around it

The history check lost a step after reading ahead had been added. A read ahead met a deleted file, counted the error and dropped it, so the device
was not suspect and `status` still said protected when a second node's disk was taken. Mending that one caller was not enough: a spill's read-back then did the same. Now any
proof of a missing or short file makes the device suspect, whoever meets it.

A review then went through every call to the folder, and found more that saw trouble and told nobody:

| Who | What it saw | Now |
|---|---|---|
| A read ahead | A read error, or a record of zeros | It checks each record, and hands a bad one to the reader's path |
| A spill | A write error, or other bytes on reading back | The first failure in a row counts. If each did, a read-only disk would be checked for ever |
| A spill | A deleted folder, which it created again | It first opens the last file that it wrote |
| The removal of a freed step's file | That it was gone already | It opens the file first |
| Nobody | A device that hangs, which stops the scrubber too | The node asks its flash thread for a sign of life, and waits 10 s |

A full disk is no sign of loss. A suspect node still evicts steps that it copied earlier, and so may give up memory for a file that is gone.
Parity covers that on one node. Holding memory until the check ends would stop its puts for half an hour after one bad block.
