# Names of workers

**The problem.** A group of workers is one consumer, and had one note of the rewinds that it had heard of. A worker that was down during a rewind
[was never told](bugs/restarted_worker_misses_rewind.md), once another had been. Programs pass no name, and were to stay as they are.

Both errors cost something. A worker that is not told keeps a stale result. One that is told twice may drop results that were made since, and those
steps never come again. Workers that run together must guard against that anyway, since any of them may hear late. A worker that has always run
alone need not, and 0.6.0 told it exactly once.

## The options

These were worked through on paper. Only the last was built.

| Option | Where it fails |
|---|---|
| A new argument with the last attempt | No program passes it, so the default stays wrong |
| Tell every new worker | A loader that opens a worker for each epoch is told for ever |
| Note each handle, and tell as many new ones | A program that opens a handle or a process for each step is told once for each discarded step. And a worker that is really new uses up the word of one that is down |
| Name a worker by its host and command line, and tell only that name | A restarted job is usually on other hosts |
| That, and tell every stranger while any name is owed | The names of an old job stay owed for ever |
| That, but each stranger takes over one name's word | A lone worker, whose jobs 1 and 2 had discarded steps, is told in job 3 and again in job 4. It drops what job 3 made |
| That, but only in a group that has had two workers at once | Chosen |

## The design

**The name** is a hash of the host's name, the command line, the stream and the group, and two numbers. One is the process's place among those with the
same command line, which it holds as an abstract socket. The other is the handle's place in its process. Each is the lowest that is free, so a shell loop
has one name, a pool of eight has eight, and a restart finds them again. A socket for each handle would have been simpler, but a process may wait on thousands.

**The note** is made when a worker pins a step, since it may write its result and die before the release. It is part of the group's record, and so
survives an export and an unsubscribe. After a salvage every noted worker may have had any step, so the next rewind is owed to each
name. Strangers are told only for those that are known to have had one, or the workers of every earlier job would count.

**A stranger takes over** as it begins, and not as it confirms. If it dies of the news, its own note is open to the next. The old name stays owed to
itself, so a worker that is really new costs it nothing.

**Two at once** is known when a worker acts after a later one has begun, or when a new one finds its group's socket on the host taken.

**`sluice confirm`** comes from another process. It answers for each worker that has been shown the rewind, and ends the telling of strangers. Otherwise an
old job of 100 workers would need 100 rounds of exit code 5.

## What is still missed

A worker that returns under another name is not told if a new worker has taken its place first, or if its group has never been seen with two at once and one
has been told. Nothing tells those histories from a job that has moved and been told already. A group notes 2,048 workers, and forgets those whose last step is oldest.
An import into a stream that has a history of its own brings no notes.
