# A short manual

## The problem

The manual grew from 36,000 words to 76,000 in three releases, about twice TigerBeetle's. Each fixed bug had left a sentence, so pages on exports, archives and runs read as lists of past faults.
The sentences were already terse, often to the point of shorthand. Figures stood on thirteen pages, and came from several releases.

## The options

| Option | Outcome |
|---|---|
| Keep every fact, in fewer words | Not tried. That makes more shorthand, and cannot halve a text |
| Move pages into `manual/` and `reference/` | Rejected. Headers that nearly every file includes name `docs/formats.md` and others, and a folder makes nothing shorter. The README has two tables instead |
| Generate the reference from the headers and `--help` | Not built. Pages point to those for arguments, and keep what they cannot say |
| Keep the pages' names, and decide for each sentence who needs it | Chosen |

A sentence stayed if a user must act on it, or may rely on it. It left if it takes two faults or a mistake to matter and the error message then says what to do, if it explains a mechanism, or if it repeats another language's example.

## What went where

Words are counted by `wc -w`, so with code and the bars of tables.

| | Before | After |
|---|--:|--:|
| `docs/` | 75,900 in 58 pages | 36,400 in 45 |
| Of that, the manual | | 14,300 |
| Of that, the reference | | 22,100 |
| The changelog | 15,500 | 3,900 |
| `journal/rules` | | 22,100 |
| The older figures | | 5,500 |
| The source's guide | | 1,800 |

So most of the cut is a move. The finer rules are in [rules](rules/README.md), and the figures in [older figures](older-figures.md), both word for word and with some overlap with what stayed.
The map of the code and its glossary are in [src/README.md](../src/README.md), and the tests of each promise in [tests/README.md](../tests/README.md#the-five-promises).
Only repeats were deleted: most recipes, tables that gave one call's name in each language, and the list of installed files.

The changelog keeps the upgrade steps that still apply, and groups old faults by what a user would look for. Its earlier text is in [earlier releases](earlier-releases.md#as-the-changelog-had-them).

## Promises

The five guarantees keep every clause, duty and exception. These finer statements are no longer in the manual, though the code and tests still keep them:

- Which of several racing calls is told of a rewind, and the exact bounds on a stream's past.
- How long a put waits for another run's repeats.
- Which imports are refused in a cluster that has a past, and what a prune spares.
- How a node follows each kind of mount, and when a salvage counts dead nodes.
- When packing is skipped, and when a client reads all index lists itself.

## What went wrong, and what is open

The first draft came to 33,500 words, and had cut too much. It sent script writers to a C++ header for the fields of `status --json`, and it had lost the metrics' names and most of ADIOS2's rules.
Those are interfaces and not histories, so they came back. A second comparison with the old pages returned some thirty more statements, such as that a worker which hangs keeps its step.

`formats.md` is a fifth of the reference, and was not cut, since a byte layout is of no use in part.

The comparison with Valkey and SST, and the step of 2 TB, are still 0.4.0's figures, and say so. They are the newest of their kind.

Nobody new has yet followed this text to a running job. Every example that a test ran is still run, and [a test](../tests/bindings/test_links.py) now checks the links and that the README lists every page.

## A second reader's comparison

Someone other than the author then compared the old text with the new, by reading alone. That covered the guarantees, the rules of calls, recovery, archives, exports, ADIOS2, the languages' pages and the changelog.
The pages on netCDF, admission, networks, sizing, stalls, installing, the hand-off, formats, architecture and performance were not compared.

The five promises had kept their clauses, but for the weakness of a cluster that has grown to three hosts. Most of the damage was of one kind: a sentence had lost its condition, and so promised more than the code does.

| The short text said | What holds |
|---|---|
| A mean is of "each P steps that it takes" | Periods go by step numbers, so a model that counts in tens needs `--every 10` |
| An ADIOS2 `Close` throws if a step lacks variables | Only with `BeginStep` and `EndStep`, and an empty step is published |
| `BeginStep` throws when the writer goes back | Not for a new reader and step 0 |
| Borrowed memory must last until `EndStep` | It must also stay unchanged |
| A rank that waits for room in another stream is not late | A non-blocking put excuses it only while the program waits or polls |
| A second archive waits for the first, even without locks | One of another stream may take over |
| A single rank may restart with no rewind | Only if its values will be the same |
| An unsubscribed group's steps "normally" wait | Whether they are freed depends on the other groups |

The rule for cutting had spared what an error message does not explain, but had missed some mistakes that give no error. These came back: a mark that is not declared is rounded, `--trust-filters` can drop coordinates,
a step that never spills is never durable, and a tensor moves when a queue shares it. The changelog had lost where steps that 0.4.0 mislaid can still be found.

The guarantees also said nothing of `sluice recover --gone`, after which a released, aborted or rewound step can be read again. They now have a section on that.
