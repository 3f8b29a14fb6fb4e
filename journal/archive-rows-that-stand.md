# Which rows of an archive stand

Models that tested release 0.4.0 found 26 bugs in what `sluice archive` keeps. Most ended with exit code 0, and the folder is the only copy. They had four causes:

1. Rows were deleted at once, so every wrong decision was final.
2. Four functions each decided a part of which rows stand, from the news that the archive happened to get.
3. Nothing tied a group to a folder, and the folder's lock stayed within one host.
4. The archive released steps on the word of a filter that had never matched.

Options without numbers were judged, and not built.

## Setting rows aside

| Option | Trouble |
|---|---|
| Link every file into a snapshot | The work grows with the whole archive, at each rewind, and needs hard links |
| Move the later chunks, and keep their places | The earlier rows of an integer variable would read as zeros |
| Move them, and number them from 0 | Variables have different numbers of rows in a chunk, so they would no longer share an axis |
| **Copy just those rows into a new small archive** | Chosen. Part 0 alone decodes and compresses them again, and a full disk now stops a rewind |

An open period has only sums. They become the copy's last row, so the copy needs nothing of Sluice to be read.

## One judge

`Judge`, in `src/archive/series/ruling.cpp`, changes nothing. It compares the log with a view of the stream that is read after the round's steps have come, so no step can be of a later attempt
than the view. News of a rewind only wakes it. The same call serves before the archive subscribes, so a refused command leaves no trace.

The first idea was to cut another job's rows at the stream's lowest used step. But a freed step does not say whether a writer or an import brought it. Imported steps that matched their rows,
once released, would have looked like a model's restart, and `--replace` would have cut there. So the ledger keeps `written_from`, the lowest step that a writer has declared.
A salvage resets it, since the folder's own steps would otherwise count against it.

The log now counts every rewind, where 0.4.0 counted those that it was told of. Read in the new way, an old log would cut at the rewind with which its job began.
So a flag tells the two apart, and an old log goes once by what the ledger says the group is owed.

A rewind in the folder's own stream needs no `--replace`. That would have let a slip of `--to` empty the folder of the run before, after a rewind to 0. So it does need it if the group's last claim names another folder.

## The claim

| Option for the lease | Trouble |
|---|---|
| A file that the holder touches | It stops just when the holder loses its file server, which is the case to be covered |
| The client's session, as for writers | The gateway and the leader would have to track a new kind of holder, and a restart after a kill would wait for it |
| **A counter in the ledger, which the holder raises every 2 s** | Chosen. The ledger only compares and sets. The newcomer measures the 20 s of silence itself, so no clocks are compared |

The claim has the holder's process id, and names the boot and the namespace in which that is valid. So a restart on the same host does not wait.
The device and inode of the lock were considered for that, but a remount changes them.

## The fence

A lease does not stop a write that was already under way when its holder was paused.

| Option | Trouble |
|---|---|
| Check the lease before each write | A pause can begin just after any check |
| A kernel timer that kills the process as its lease ends | It also kills a suspended job whose locks work, and other parts have no lease |
| Reach the folder through a link that the successor removes | Open files stay open, and not every file system has links |
| **Open, check, then write. The successor writes only to copies** | Chosen. If the check passed, the file was opened before the successor replaced it |

Deleting goes by name, and POSIX has no call that deletes a name only if it is still a given file. But a rename fails if
its target's folder is gone. So part 0 moves what it deletes to a folder of its own, and its successor begins by taking
that away. If the move fails for another reason, as on a full disk, it checks again and deletes in place. Drafts and old
sums are renamed with only a check beforehand, and neither has a saved row.

## Filters

Releasing held steps once the model really waits for room looks safe, but with a queue limit or large steps every model soon waits. A mistyped name and a monthly array cannot be told apart, so the archive waits and says why,
and `--trust-filters` settles it. `--every` has a case that can be told: steps before the stream's first multiple prove nothing, and the waiting put shows the next number.
But they do not prove the value right either, so they are [saved before they are released](bugs/mistyped_every_frees_first_steps.md).

## How it was checked

`tests/bugs/archive/test_chains_of_jobs.py` draws chains of six jobs with rewinds, fresh and stale imports, restores and kills. It compares a store of steps and one of means with the model's own list,
and wants every released step in the store or set aside. Network file systems were stood in for by FUSE mounts and a preloaded library.
