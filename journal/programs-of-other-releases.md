# Programs of other releases

## The problem

Release 0.5.0 promised that programs of 0.4.0 go on working, and paid for that three times.

- The gateway encoded a stream's record backwards for old archives, and the ledger kept a branch for clients that did not say which gaps they had heard of.
- Twice a rule for readers was given up because old clients would not send its field. Jobs' names need such fields in every call.
- The promise was false for C++. `ClusterStatus` had gained members, the library's name had stayed, and `GetStatus` wrote past the end of an old program's result.

## What was chosen

The oldest clients' protocol is 5, and the code for older programs is deleted. Stored data is not affected: the [sealed ledgers](migration.md) open it.

A refusal gave only protocol numbers, which no user knows. A refusal now carries its sender's release, and its receiver names both. A node writes both out for callers of 0.5.0 or earlier, which cannot.

The hello carried its release too at first. Those seven bytes shifted the simulated histories of `Flow.DelaysThatAreNoQueueDoNotStarveAHost`, to 2.36 s against its limit of 1.8, and of `Flow.EverNewTransfersOfAnOlderStepDoNotShutANewerOneOut`, to 1.50 against 1.45.
The hello did not need them, and the tests are unchanged. But flow control meets those two limits only in some histories, which was not traced.

A stream's record travels with its format, and a program that reads another refuses it. Before, the program said which format it wanted, and the node converted.

| For the library | Outcome |
|---|---|
| A new file name for each release | Rejected. C and Fortran programs, whose interface is stable, would not start after a package's upgrade |
| An inline namespace for each release | Rejected. The public types share `namespace sluice` with all the code, so every file would change, and the sealing script too |
| A symbol version for each release's C++ names | Chosen. It is one block of the linker's script. The C examples of 0.4.0 and 0.5.0 run unchanged on the new library, and a C++ program stops in the loader |

The loader's message names the version that the program wants and the library's file, but not the library's release. Stubs under the old names could print both. They would be code only for old programs.

## What it cost

Twenty tests drove nodes of 0.4.0 with today's client in their set-up. The two Python packages cannot share a process, as both register the same C++ types. So `cluster.call` pickles a function, and runs it beside that release's package.

Three tests demanded that old programs go on. They now demand the refusal, with both releases named and no step released. `test_ranks_see_a_pause_and_no_error` still upgrades the nodes under running ranks, to a later release that shares the protocol.

An archive of 0.5.0 prints the refusal and goes on waiting, since it takes `denied` for another cluster at a dead node's address. It has to be stopped by hand.
