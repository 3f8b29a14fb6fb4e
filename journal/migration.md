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

The predecessors of writers' leases. They serve calls in flight, and the old clients cannot reach the new nodes. I first left out the freed steps
that are remembered to recognise a repeat for the same reason, but [a restarted rank repeats too](bugs/k21_repeat_refused_after_upgrade.md).

## Version 3: freezing the ledger of 0.2.0

The fixes of 0.3.0 change admission, the fill timeout, releases and rewinds, so the same problem came back with a ledger three times
the size. A clean stop leaves commands to replay too, not only a kill.

| Option | Why, or why not |
|---|---|
| Tests of the version inside the rules | Dozens of special cases, and one that is forgotten loses an acknowledged put. Not built |
| Rewrite 0.2.0's rules without their messages, as for version 1 | Smaller, but every line is a chance to decide differently. Not built |
| **Copy `src/core` and `src/protocol` with `sed`** | Chosen. It is 8,500 lines that nobody should read, and it is right by construction |

The copy is `src/migration/v2`. Apart from the namespace and includes it has two edits, both in `ledger.*` and neither in a rule: it
says when a version 1 entry changed the nodes, and it gives its state encoded. Version 1's conversion now ends in the copy, and is
frozen with it, since 0.2.0's entries were applied to its result. So a log may have entries of all three versions. The state is
converted by decoding it as the new one, which works only while stored records gain numbered fields and change in no other way.

My first plan refreshed the whole converted state whenever an old entry changed the nodes or `on_disk`, as version 1's migration did for
the nodes. But 0.2.0 reports `on_disk` after every rewind, eviction and first writer, so a replay would have cost the ledger's size times
the number of those. Only the `Overview` is refreshed now.

The copy still uses the live `Declaration`, `Box`, `Striping` and error codes. Those are public or stored, so they may not change anyway,
and the recorded logs would show it.

### How I know

[A program](trials/record_logs_2.cpp) built at efe14e7 recorded 48 logs with the snapshot's checksum after each entry. Version 1's logs had
no drain or removal, so this one adds what the churn leaves out. Of the 48, 43 end with dormant streams, 19 with a loan, 14 with a removed
node and 2 with a full ledger, and a quarter of the seeds have a salvage. The copy gives the same checksum after every entry. The first
recording could not be decoded: the warden had logged a warning into the same standard output.

Seven stores and an export, made by the two releases' own programs, are in `tests/bugs/upgrade/stores`. Recording them met two of those
releases' bugs: a cluster of six never said `protected` with a dead voter, and a drain after a removal never ended with the default
stripes. So the stores have stripes of 2+1. I also expected 0.1.0's store to owe a new reader news of its rewind. That release made no such
promise and kept no such record, so the tests ask it only of 0.2.0's.
