# A protocol that linked models can keep

## The problem

Each of the first three releases changed the wire, and the handshake demanded equal versions. So an upgrade meant stopping every model and
linking it again. Two things forced those changes. A struct was just its fields in order, so one more field made a message unreadable. And
clients sent the ledger's own commands, so each change to a rule's inputs was a change to the wire.

## The encoding

| Option | Why, or why not |
|---|---|
| Protocol Buffers or the like | A schema language and a generator for some 70 structs, and one more library in every model. Not built |
| A length before each struct, with its fields in order | One byte a struct, and the cheapest. But a field could never be deleted, only kept as dead weight. Not built |
| **A number before each field, and a length unless it is a number** | Chosen. The number is the field's position, so adding one is one line. `Tags` let a struct give one up |
| The same, leaving out fields that have their default | Shorter. But `Declaration`'s defaults are public, and changing one would change what old programs mean. Not built |

Digests, receipts, boxes and the parts of a selection keep the plain encoding. They come by the thousand, and stored digests already forbid changing some.
`Striping` and `Address` are not among them, since most planned features change those.

An unknown kind of message is still malformed. To skip it would leave its sender waiting, so a new kind needs a new version, which is what the handshake
negotiates. Only one version exists so far, so nothing yet asks a connection which one was agreed.

## What it costs

[A trial](trials/time_growable.cpp) encodes and decodes each message, at `-O3`. Times are the best of 30, on a 32-core machine with a load average near 35.

| Message | Bytes, plain | Bytes, numbered | ns, plain | ns, numbered |
|---|---|---|---|---|
| Storing a fragment | 25 | 39 | 69 | 121 |
| Its reply | 18 | 26 | 29 | 58 |
| A commit with nine receipts | 195 | 219 | 245 | 339 |
| A plan of 1,000 puts | 45,754 | 56,765 | 215,000 | 214,000 |

For a whole run, I linked the same objects twice, once with the plain encoding in place of `spoken_protocol.cpp`. The workload was `tiny.json` with 4 nodes, 64 producers, 8 consumers
and 400 steps, which is nearly all messages. The two ran in turn, 12 times each, at a load average near 45. Only the encoders were built at `-O3`, and the rest at `-O1`.

| | Plain | Numbered |
|---|---|---|
| User CPU, s: median and range | 5.92, 4.90 to 7.16 | 5.97, 4.98 to 7.24 |
| All CPU, s | 13.9, 12.0 to 15.9 | 13.6, 12.1 to 15.9 |
| Steps a second | 147, 88 to 319 | 139, 83 to 317 |

No difference shows, but on so loaded a machine only one of several percent would have. The trial's figures put it near 0.1% of that CPU time.

## The clients' own commands

`wire/commands.h` has the commands as clients send them, and the gateway translates each to the ledger's. Today they have the same fields, so the translation
is a table and one template, and a ledger's command may gain trailing fields with no edit. When one changes otherwise, its line becomes a function.
Clients can no longer send the leader's own commands, such as `LapseClaim` and `EndHold`.

Small terms such as `Consumer`, `Landmark`, a packed layout and a plan are still shared with the ledger, as `Declaration` must be. Golden files show when one changes.
A stream's record in an export or an import is still in the ledger's encoding, so those two commands need the nodes' release. No model links them.

## The handshake

The caller says which protocol it wants and a range of versions, and the listener picks the newest in common. The MAC used to cover only the role and the nonces.
It now covers the Hello's bytes as they were sent, so it also covers fields that a later release adds, such as a wish for TLS. A node that was refused by another used to say nothing. It now logs why.

## How I know that a model outlasts an upgrade

CI must not build the product twice. The encoding of all messages is compiled in one file, so the test links the program's own objects with another file in its
place. That one adds three fields to every struct, and raises the versions. Twelve ranks put and read three streams and check every byte, while all five nodes are stopped or killed and
started as that program. No rank saw an error. The longest pause between two steps was 0.16 to 0.17 s, with nodes of 64 MiB,
and up to 0.28 s at a load average of 120.

To check that stand-in, I once built the product a second time, with a real field added to 15 structs of both ports. The same test passed against it, with pauses of 0.18 to 0.36 s.

A full node takes longer, since it verifies its memory before it serves. That was not measured here, and calls wait 60 s by default. The test's later release has the same
ledger format. The stores of earlier releases show that a change of format keeps the steps, but no test yet has a client that runs through one.
