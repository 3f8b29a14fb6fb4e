# Keeping descriptors for the node's own work

**Problem.** A node accepted connections until the kernel refused. 1,500 clients against a hard limit of 1,024 then left it unable to
open its log, a spill file or a connection to a peer, and further callers hung in the kernel's queue with no word of why.

**Choice.** The limit is shared out at the start (`descriptor_shares.h`), as memory is. Each listener has a cap, so callers can never
reach the node's own share. Control connections are sessions, and the excess is refused. Data connections are a cache, and idle ones are closed.

## Why the two ports differ

A client has one gateway, but may want a data connection to every node. Three ways to keep a connected client able to read:

| Way | Outcome |
|---|---|
| Admit a client only if every node has room for its data connections | A node cannot know what the others admit. Dividing by the number of nodes is safe, but leaves 13 clients a node among 64, though most clients use ten nodes or so |
| Refuse data connections too | The client that was let in then cannot read, which is the fault itself |
| **Close idle data connections** | The client already dials again after a close. A crowd costs handshakes, and no call |

Only the last was built. The listener does it, since it alone sees the connections of all data threads.

## Details that mattered

- **The refusal comes after the handshake,** as the answer to the first request. Before that, a peer and a client look the same, and a
  stranger should learn nothing. An eighth of the port is kept for callers not yet told apart. When the port is full they get 250 ms, not 5 s.
- **A full listener leaves callers in the kernel's queue.** Hanging up on the oldest handshake for each new caller would let a storm of
  1,500 end every handshake before it finished, the peers' among them.
- **New clients get two thirds of the clients' share.** Otherwise the clients of a node that dies would find every other node full.
