# The layers of the client

## The problem

Two features are coming: several puts that share their stripes and one record, and a host's ranks that combine their small puts and gets
through shared memory. Neither had a place to go.

- `Session` had 104 functions in 12 files, and 36 data members that any of them could touch.
- `Session::Store` asked for room, chose how to store, moved the bytes and committed, all in one function. `Fetch` did the like for gets.
- `src/client` and `src/transfer` were nearly flat, with 48 and 37 modules.

Behaviour had to stay exactly as it was.

## The folders

They follow from a list of what each file includes. [The architecture](../src/README.md#the-layers-of-the-data-path) has the tables, and
[the ledger's test](layers-of-the-core.md) now checks all three libraries. Three edges pointed the wrong way.

| Edge | Cut |
|---|---|
| Every layer includes `transfer.h`, but its source file builds the whole data path | The header went down to `jobs`. The source stayed on top, as `striped_path.cpp` |
| Links ask flow control for their turn, and flow control reads a link's `Answer` | That record went down, to `flow/answer.h`. The first guess, that the include was unused, was wrong |
| `pieces` needs `sorted_list`, and the rest of `lists` needs `pieces` | `sorted_list` went down |

## The carrier

A [`Carrier`](../src/client/carriers/carrier.h) has two calls. `Put` stores and commits one try of a put whose step has room, and `Get` carries out one planned job.
`DirectCarrier` does as the session did.

| Option | Why not |
|---|---|
| A second `DataPath`, as `Lane` is | It sees bytes and no commits. A batch must share its record too |
| `Store` and `Commit` as two calls | A batch would have to match each commit with its earlier store, and wait for callers between the two |
| Give the carrier the writer's state and the whole call | Each carrier would repeat the rules of repeats, known layouts and index lists, and none of that can cross to another process |
| Put all of `Fetch` into the carrier | Its retries, and its proof that a fragment is lost, are the same however the bytes travel |

So a `PreparedPut` has the job, the commit, and two callbacks into the writer. `on_stored` may still refuse the put, since a value that does not fit its type is found only
while it is converted. `amend` answers a ledger that wants a layout's body, or a check of index lists. A carrier that works through another process keeps both at home. The commit
names its own writer, and the lease is no business of the carrier, so each process keeps its identity.

Three things do not pass through the carrier: the request for room, a parcel that travels with it, and `EncodeAhead`. A second carrier must decide about them.

## The session

| Class | Has |
|---|---|
| `Liaison` | The session's id, its gateway and data path, the watch on deadlines, and the ways to ask the ledger |
| `StepLists` | What is known of index lists. Both a put's check and a get's plan need it |
| `Writing` | Writers, their attendance, and the puts that were turned away |
| `Reading` | Pins, news that is not yet confirmed, and the turns of listed gets |
| `Administration` | No state |

The last three know nothing of each other. They meet only in the lease's renewal, which lists both writers and pins.

`Session` inherits their calls. Accessors such as `session.writing()` would have changed every caller, for no gain in what is hidden. A virtual base for the shared part would
have left every body untouched, but also every shared member in reach of all. So the parts hold references, and use the liaison's public calls.

The parts are now destroyed before the liaison, which still has the commands that nobody waits for. Cancelling one only withdraws its request, and calls no hook.

## The proof

The simulator hashes the time and order of every event, and the messages. `sluice_sim --traces` now prints that hash.
Seeds 1 to 200 have the same hashes before and after, and so do the same seeds with `--small-steps`. That does not reach the threads or the public API, of which three functions moved, unchanged.
