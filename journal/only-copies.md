# Never destroying what may be the only copy

Models that tested 0.4.0 found dozens of bugs in reboots, folders and repair. Many earlier fixes there had each added a guess about which history a
folder belongs to, and several of those bred the next bug. This page records the rules that replaced the guesses, and what was rejected.

| Rule | Where | What it replaced |
|---|---|---|
| A node deletes a step's files only once the ledger on disk has ended that step | `Unclaimed` | A list of the ends that might be undone, which lacked aborts, rewinds and releases |
| What another history left is set aside, and what another founding left stays apart | `DiskCopy`, `NodeFolder` | Removing a ledger because a note said that its founding had once ended empty |
| A consent names a loss | `Impasse` | A growing set of nodes |
| A folder is the node's only if its last start used it | `NodeRecord::starts` | A random identity, which a copy shares |
| `protected` and `durable` are about machines and disks | `core/membership/hosts.cpp`, `Surveyor` | Names, as of the founding |

The first came first because it makes a wrong guess reversible. If nodes do go on from a stale copy, as they must when no note can be written, the
true ledger and its spill files are still there afterwards.

## When a consent begins

The command consents to what its first status says. Two existing tests and one cluster test ran it straight after starting the nodes, before any
verdict, and now wait for one. We considered fixing the consent at the first verdict, if the same nodes had answered all along. That fails twice: a
node with no ledger lists no nodes, and a quick reboot can fall between two polls. A refusal costs one more command, so the strict form stayed.

## Changing domains

The first design changed from nodes to hosts for good. Thinking through the replacement of one host of two showed the trap: the third host makes
hosts the domains, and the old one can then never be drained. Moving both hosts would leave the cluster unprotected for ever. So a cluster that began
on few hosts may go back. One that was founded on three keeps two as its domains, since a stand-in for a destroyed host must not pass for protection.

Entries that were counted on disk by node stay safe after the change. A copy that knows of the change has every earlier entry, and an older copy
judges by nodes, which is stricter.

## Keeping old releases out

None of them looks for a version in a node's record. A record that none can parse stopped 0.2.0's nodes in a trial, but their source shows that the
`down` of 0.1.0 and 0.2.0 then deletes the folder. Each release's own programs now run against this one's folders in
`test_earlier_releases_delete_nothing`.

## What the first fixes broke

A new tester had half an hour with these rules, and found a dozen faults that they had brought. Two lost data. Both came from a state that was right only
for a moment: an arena that was safe once it had a name again, and a folder that was the node's own while it was empty. Others stopped a next job
or a restored backup, because a rule that waits also waits where nobody is coming. Each has its page, such as `second_logout_empties_running_nodes`.

## What remains

- On a full disk that flash shares with the ledger's copy, files still go before their step's end is on disk. Nothing else makes room there.
- A container's volume is judged by its mount's root, with [an exception](bugs/container_takes_unmounted_volume_for_new.md) for folders made for each job.
- Containers with addresses of their own look like hosts. Only the boot id shows otherwise, and namespaces that stand for hosts share that too.
