# Knowing whether files still matter, without running their cluster

The first release deleted acknowledged steps in six ways: `down`; `down` on a copy of the folder; `up` where a moved folder had
been; a node under another run name; `remove` of the node with the last copy; and a `drain` that a `remove` overtook. They are one
fault: each decided from names and paths whether data was wanted. **Now each asks what the data is, and in doubt it refuses.**
The options that were not chosen were rejected by reasoning, and not built.

## Who is asked

| Option | Trouble |
|---|---|
| Only the running cluster | Most of the six happen to a stopped one. A limit of one second on its answer was itself a way to lose data |
| A marker file that the node keeps while it has steps | A write on the path of every first put and last release, and the first release's nodes have none |
| Any fragment in the arena or on flash | Nodes drop fragments after the release is answered, so a job that is killed at its end would block the next one. It cannot name a step |
| **The cluster if it answers, else the ledger's logs and the fragments together** | Chosen |

`node::Holdings` reads a voter's log without writing to it, and takes the newest generation among a node's fragments. Generations only
grow, so the newest ledger settles every fragment older than its oldest live step. A newer fragment, or a file that cannot be read,
counts as a step. A node that stops in good order leaves its own view in `node.json`, which is all that another host can see of it.
`down` looks again after stopping the nodes, since a put may be acknowledged in between.

The price is a false refusal, after a node that does not vote was killed just between a release and its drop, with no voter's
files on its host.

## Copies and moves

A copied folder and a moved one have the same contents. What differs is whether the old path still has the same node's record. So a node
signs its memory with its folder's path at each start, and a folder whose signed path is another that still holds that node is a copy.
It owns only what lies inside it, and does not start: both would share one arena but have their own flash.

## Removal

`status` says of each step which silent nodes hold part of it, and whether any stripe lacks more than its parity. `remove` refuses on that.
A second node can fail between the look and the command, so the refusal is only a courtesy. What keeps the data is a rule in the node: it
deletes its files only if its own ledger places nothing on it. A removed node that is started again brings them back.

The refusal could have been a rule of the ledger. But the ledger learns of a silent node seconds after `status` does, so it has the same race.

## Memory that does not fit

`/dev/shm` is half of RAM by default, less than the 200 GiB that the manual suggests. The node used to fall back to its own folder, which
is on the shared file system. The default size now follows the file system, and a size that cannot fit is refused.
