# Opening the release's ledger

## The problem

A stopped cluster of 0.1.0 has a snapshot, and after it up to a megabyte or more of log entries. An entry holds commands, not
their outcomes. The rules have changed since: admission, eviction and every cost in the ledger's count of its memory.

## The choice

`src/migration/v1` is the release's state machine, without its answers and messages. A ledger that restores a version 1 snapshot
applies entries by those rules, and converts its state at the first entry that is marked as version 2. Every replica meets that
entry at the same index, so Raft and the log file know nothing of the migration.

## Options

| Option | Why not |
|---|---|
| Translate each command, and apply it by today's rules | A put that was acknowledged could be refused. Worse, a declaration that the release refused could be accepted, which shifts every later generation, and fragments are stored under theirs |
| Apply the whole log when the file is loaded, and write one snapshot | The file does not say which entries were committed. Voters have different tails, and one may be overwritten |
| Replace the last entry by "install this state" | A longer tail that is cut back loses its install |
| Have the old program write a snapshot before the upgrade | The release has no such command, and a killed cluster could not run one |

None of these was built. Each fails on paper.

## How I know that the copy decides alike

A program built at 08ccc9f ([the source](trials/record_logs.cpp)) runs that commit's seeded disorder, with ledgers from 24 KiB to
64 MiB and a salvage in a quarter of the seeds, and records the checksum of the snapshot after each entry. The copy gave the same
bytes after every entry of 600 seeds of 1,000 events. Sixteen shorter seeds are kept as a test. They do not reach every rule:
nothing in them drains or removes a node, or has more than one box in a put.

The release took its costs from `sizeof`, so they depended on the build. The copy has the figures of GCC's present library ABI. A
cluster that ran under the old ABI **and** had a full ledger could replay differently.

## What is not carried over

Freed steps that were remembered to recognise a retry, and the predecessors of writers' leases. Both serve calls in flight, and the
old clients cannot reach the new nodes. A repeat of a put to a step that is still live is recognised as before.
