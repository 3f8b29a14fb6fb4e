# How an export records holes

An export must say which elements were put, and an import must put just those. Release 0.2.0 asked for the holes as boxes, and stored their
complement. Two bugs followed from that one form: [scattered cells](bugs/export_holes_take_memory.md) took 700 bytes a run, and
[tiles](bugs/import_tiles_too_large.md) came back as lists that were as large as their data.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A bitmap beside each chunk | It forgets the axes of a list. An import then needs a flat list, at a byte or more for each element, where the model had one entry for all levels |
| Boxes while they are large | Long runs of a list are large boxes too, and a large step has more of them than a ledger holds. Only the original form is known to fit |
| A bitmap over the list's own axes | Two clusters of cells in a huge array take its whole span |
| **The form in which it was put** | |

An array's coverage is its boxes, and a band for each kind of list: the axes, the ranges along the others, and the runs of all such lists joined. Runs
are packed in blocks of 256, so that a chunk unpacks only its own. With 256 runs or fewer, or no lists, the holes' complement is used if it has
no more boxes. An array without holes is known by counting, with no list unpacked.

## What went wrong first

I kept chunks of 4 million elements, and cut their lists in slices to bound memory. Each array then stored its own tables, where the model's put had
one for all. Two arrays of bytes came back at 17.1 MB against 13.3. So an array with bands now has at most 262,144 listed points in a chunk, and the chunks of
arrays that share lists go into a batch place by place. The same test then stays within 10%.
