# Who gets the ledger's loans

## The problem

A finely cut step borrows for its records on every node, so its loan can be many times its bytes. Admission knew only the bytes. A loan was
taken from whatever was free, by two steps of a stream, and repaid as soon as possible. Testers showed a dozen ways in which that stopped a
model, or took every node past `--memory`. In the search of `tests/room_search`, a full ledger was the cause of 249 of the first 737 failures in 2,000 seeds.

## A catalog's return

A catalog that is away must be able to return, since only reading frees anything. Refusing it deadlocks a full cluster without flash, and letting it
in regardless took nodes of 256 MiB to 267.

| Option | Verdict |
|---|---|
| Keep its room in its stream's window | Not built. A window is a sum over the cluster, and a loan must be free on every node. A closed stream has no window, and each stream would keep room of its own |
| Send other catalogs away when one must return | Not built. A reader would then wait for writes to disk, and for ever if the disks fail |
| **Never repay the loan of the largest catalog that is away** | It is exact on each node, needs nothing of admission, and one loan serves all streams, since catalogs already took turns |

The first version held a stream's oldest catalog and that loan side by side. On three nodes of 256 MiB, with steps of 660,000 boxes, another stream's
second step then lacked 51 MiB that it used to have. So while a step waits for memory, a large catalog that nobody has open leaves too. It can return into the same loan.

I first counted that loan towards the limit on all loans. It is empty, and that stopped the same backlog at its third step.

The loan leaves out what a step may have without borrowing. So ordinary backlogs keep no such loan, and their catalogs overdraw the budget as before.
With `--ledger-memory` that is true of all catalogs.

## Who may borrow

Any needed step may, and it takes back empty promises as its bytes do. A backlog's step could take the reserve and others' windows for its loan. Now it leaves them.

The ledger's classes are fractions of its budget, such as seven eighths for backlogs. With a large loan that is exactly used, the ledger was always fuller than that.
Raising the loan by the fraction would double it for a stream whose steps are numbered in tens. So the fractions now leave out what other streams have borrowed.

With these rules the search had no needless wait for a full ledger in 1,000 seeds.

A window whose records exceed all that can be lent is not refused. Open steps' catalogs leave, and take turns, which is slow but ends. A refusal could not tell
such a reader from a writer that keeps as many steps unfinished, and only the second is stuck.

## The loan in a stream's floor

| Option | Verdict |
|---|---|
| Add it to the size of the window's steps | Not built. The stream's own data would fill that room, quotas would count it, and a guess would hold up a declared window |
| Keep it lent, as for a catalog | Not built. Two streams of one model that each need most of it could not take turns |
| **A sum of its own, which backlogs, new streams and second steps leave** | It binds no step in a running stream's floor |

## A call that the ledger refuses

A refused declaration leaves no step behind, so nothing showed the leader that anyone waited, and no catalog left. The ledger now notes the refusal until it next frees
something. That needs no clock: a caller that still waits is refused again. Accepting the declaration by overdraft was rejected, since that would use the room with which steps are finished.

## What is left

- A cluster that is upgraded while full has no loan for its catalogs that are away. It takes that from the first memory that is free, or from steps that are on flash. With neither, a return passes `--memory` as it did.
- A group of thousands of ranks that subscribes behind a backlog now gets a needed step's means to borrow. It is still refused if nothing can be lent.
- A catalog that shares its boxes with a step that stays frees little by leaving. In a full cluster it then gets no loan, so its return [is charged only what room there is](bugs/returning_catalog_is_counted_twice.md).
