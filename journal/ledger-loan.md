# The ledger borrows from the arena

## The problem

`--memory` was split once, at start, into an arena and the ledger's share. A job of many ranks or many boxes had to be told
`--ledger-memory`, although its arena was mostly empty. Even [packed](spreading-the-ledger.md), one step of `crowd.json` is counted as
over 70 MiB, on nodes whose ledger gets 32.

## The choice

The ledger's budget is its share plus a loan. The loan is part of the replicated state, the same on every node, and counts as memory
in use. Admission sets it when it admits a step, from the step's ranks and the boxes that its stream has used, and admits both or neither.
A step that is cut more finely than that borrows as it goes. Each store sets that much of its arena aside, and punches a hole in the file.

On 128 nodes of 160 MiB, `crowd.json` then ran all its steps, and the largest node peaked at 125 MiB.

## Options

None of these was built.

| Option | Why not |
|---|---|
| A larger fixed share | `crowd.json` would need over half of each node, which every other job would lose. The arena's size would change too, and the release's arenas would not open |
| One pool, with no share at all | Freed steps and finished streams are kept while there is room, and would take memory from steps for good |
| Counting fewer copies of the snapshot | Five times the encoded size is most of the count, and only voters come near it. But the bound would be false until snapshots are streamed |

## What I got wrong

- I let only declared steps borrow. A step's own record grows with its ranks, so a large step could not be declared, and nor could
  the second of two.
- I let any writer borrow when the ledger was full. A test that opens writers without end then got `too_large` where it should wait. Only
  a writer that an unfinished step awaits may.
- Cheaper puts let the ledger hold more tiny fragments than the stores' indexes can. I saw that on paper, before any test did. A put
  under 4 KiB now pays for its index entries, and the stores are allowed that much more.

## What is left

The [rules](ledger-memory.md) for steps that run ahead, for holding puts and for overdrawing are all still there, so the loan made
them longer, not simpler. They are needed as long as a step's cut is unknown when it is admitted. For the same reason a step with too
many boxes is refused only when they are put, after other ranks may have been acknowledged.
