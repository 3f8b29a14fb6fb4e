# Observers, and values that all ranks put alike

**Problem.** A notebook had to borrow a consumer's rank, and so could stall the model or take its steps. A step could not
say what its arrays meant, and two ranks that both put the time got `overlap`.

**Choice.** An observer is a reader with no pin, and leaves nothing in the ledger. Attributes are part of the declaration. Small
shared arrays ride in the commit. The options that lost were reasoned about, not built.

## Reading with no pin

Fragments are immutable, named by their step's generation and checksummed, so a read that races a free gets the right bytes or none.
A get that finds fragments gone already asks the ledger again, which then says `already_freed`. So the get needed no change.

| How an observer finds a step at all | Verdict |
|---|---|
| A pin with a short lease | No. It delays a free, and so can stall a model whose memory holds one step |
| Keep the newest step until the next is complete | No. The kept step is then its stream's oldest, and admission, queue limits and the ledger's budget would each need a rule for giving it up |
| **Keep it until a later step is declared** | One rule, ahead of all those. The step is there while the model computes, and gone while the next one fills |
| Keep it by default | No. Every stream would hold a step's memory for a reader that may never come |

A step with no consumers is allowed only with `keep_newest`. Otherwise a forgotten group would drop every step in silence.

## A value that every rank puts

| Option | Verdict |
|---|---|
| Only rank 0 stores it, and the others drop it | No. Ranks that disagree go unnoticed, and an acknowledged value is lost if rank 0 does not put it |
| A copy for each rank | No. Each reader's plan would name every put |
| Accept equal boxes from two ranks | No. The ledger has one digest for a whole put, so it cannot compare a part |
| An attribute | It works, but the declaration then changes at every step, and with it the cached tiling and plans |
| **In the commit, compared by the ledger** | It takes effect with its put or not at all, and comes with the open, so a get of it sends nothing. Every rank's commit carries it, hence 8 KiB |

Steps of 32 small puts from one Python process, median of 40, three alternations, in ms. The build was `-O1`, with a load of 60 on 32 cores:

| The time is | ms |
|---|---|
| Put by rank 0 alone | 8.8, 7.3, 8.0 |
| The same, beside 200 attributes that never change | 9.1, 7.7, 9.5 |
| A shared array, put by all | 8.4, 5.9, 9.1 |
| An attribute that changes | 10.0, 9.4, 9.4 |

So a shared array costs nothing that this shows. Nothing was timed with thousands of ranks.

## Dask's workers

A pickled variable names the cluster file, the stream, the step and a hash of the cluster's id and the step's generation. The worker opens
it as an observer, while the consumer's pin keeps it. The attempt alone would not do: a new cluster at the same path has the same numbers.
Dask reads an empty slice to learn an array's type, which a `for` loop would take for having read the step, and release it.
A `_meta` property was expected to stop that, and did not. A variable now answers that one index without counting it.
Dask 2026.8 also pickles a lazy dataset just to name it, so only a bare variable's pickling counts as a read.

gfortran 12 passed an argument by reference at the second call of a `procedure(interface), bind(c)`, though the interface says `value`.
The observer's list was the second user of `sluice_free`, and aborted. That function now has an interface of its own.
