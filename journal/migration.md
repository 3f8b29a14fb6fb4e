# Opening an earlier release's ledger

Each release's ledger is now a [sealed archive](#version-4-sealing-the-ledger-of-030). The first sections tell how it came to that. The folders
`v1` and `v2` that they name are inside the archive.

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

## Version 4: sealing the ledger of 0.3.0

I had assumed that the shared types could not change, but `Declaration` must. A review added one field to it, and all 48 logs of version 2 broke, because the
"frozen" copy included 11 live headers. Each release also added some 10,000 lines to `src`, to be formatted, linted and sanitized for ever.

| Option | Why, or why not |
|---|---|
| Gates on the version inside the rules | The review counted 154 changed hunks in one release, and the recorded logs reach 79% of the rules' lines. Not built |
| Log effects in place of commands | It needs speculative state on the leader, and deltas for 170 fields. Not built |
| The sources unchanged, compiled with `-Dsluice=sluice_r3` | The review's trial. But one file can then never see both sets of types, so only bytes cross, and a conversion must parse them by hand |
| **The sources with their namespace and includes renamed by a script** | Chosen. A bridge sees the old and the new record side by side |

[`scripts/seal.py`](../scripts/seal.py) makes an archive of 181 KB from a commit. It contains the two older copies, so 11,400 lines left `src`. It also groups the 131 C++
sources into 18 units. Files share a unit only if neither mentions a private name of the other, since two private overloads can compile together and
choose differently. The units are built at `-O1`, without warnings, lint or sanitizers: nobody could act on a finding.

### The conversion

Decoding old bytes as the new record, as version 3 did, breaks as soon as a field is deleted or a plain struct grows. So values are copied by their structure.
I first meant to write a template over each pair of old and new types. But field numbers are plain arguments of `Tags::Visit`, so every one of a stream's 60 fields
would be instantiated against every other, and a tree of untyped values in between would take several times the ledger's memory. `OldValue` instead is a lazy view that
hides the old type. Code is compiled once for each type, and nothing is copied twice. The price is that a misfit shows when it runs, so one test converts a
state of 0.3.0 that has every field set. A plain struct that loses a field and gains another of the same shape would pass unnoticed.

While old entries are replayed, only the `Overview` is kept up. It used to be refreshed when the nodes changed. But 0.3.0 keeps reigns and foundings there, which a salvage
reads, so all but the nodes is now copied after every entry. The nodes are not, since that would cost the cluster's size for each entry.

| Trap | What was done |
|---|---|
| A stored step has the digest of its encoded declaration | `DigestOfDeclaration` hashes the first fields as 0.3.0 did, and later ones only if they are set |
| Dormant streams and exports hold encoded streams | The same conversion and rules apply. An export now names its records' format |
| 0.3.0 would apply an entry of version 4 as its own | The log file, the copy on disk and the export have new versions, which it refuses |
| An entry that could not be decoded was skipped | It ends the process |

Ending the process is crude, but an entry is applied as it is read, so the state is half changed by then, and an orderly stop would save it. Checking each entry first would decode
every commit twice on every node. No client can cause it: a gateway decodes a request and encodes the command anew, and the ledger's fuzz target
now goes through the same combining and encoding. A later release's files are refused earlier, by their headers, with a plain message.

A damaged message could cause it, though. The leader logs other nodes' batches unread, and only TCP's 16 bits had checked them. One that could not be decoded
would be committed, and then stop every node, at each start too. So a batch now travels with its checksum. The leader drops one that does not match, and its node sends it again.
Decoding each batch on the leader would also have worked, but adds to the busiest node's time for every put, and passes damage that still decodes. Neither cost was measured.
Entries on their way from the leader [got a checksum later](bugs/damaged_entry_stops_node.md).

### How I know

[A program](trials/record_logs_3.cpp) built at f2b4145 recorded 32 logs. Of those, 27 end with dormant streams, 19 with a loan, 7 with a removed node and 2 with withheld steps, and
one brings steps. The archive gives the recorded checksum after every entry of these and of the 80 older logs. My first recording withheld nothing, since the churn had sent no step to flash.

Nine stores and an export were made by that release's own programs. My first four of salvaged clusters lacked their logs: the pattern that left out
`cluster-*.log` also matched `cluster-node-0/log/ledger.log`, so every stopped cluster looked rebooted. Only a test of a step in memory showed it.

I also ran 0.3.0's own programs on an upgraded store, stopped and rebooted. `up`, `down` and `import` refused, `clean` removed nothing, no ledger, arena or spill
file changed, and the stopped store then opened whole again. The project's tests cannot run those programs, so they check the versions that those refuse.

A second test made 12 stores with 0.3.0 under random puts, repeats, index lists, releases, rewinds, drains and killed nodes. Each was opened by 0.3.0 and by today's code,
also with the upgrade killed twice, and given the same further calls. All answers were the same. After a reboot of every host, before or during the upgrade, eight of
them gave every step that 0.3.0 gave.
