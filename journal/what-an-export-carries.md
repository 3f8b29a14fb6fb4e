# What an export carries

## The problem

The record in an export was a list of assignments. By release 0.6.0 four things were missing from it: fixed arrays, the
notes on displaced scripts, the archives' claims and the groups that had left. One cost
[steps of an archive](bugs/import_forgets_archives_folder.md). No test could notice, since a field that is left out looks like one that is empty.

## Options

| Option | Verdict |
|---|---|
| Add the four | The next field is forgotten in the same way |
| Copy the stream, and clear what stays behind | It copies every lease and live step for each look, which archives make all the time |
| Walk the numbered fields, and skip those within the parts that are listed as left out | Chosen. A new field travels without anyone's thought |

A field that travels by default may hold an index of the old ledger, or be unsafe when it comes from a damaged file. So a unit test has its own
list of those that are known to travel, and fails for a field that is in neither list or in both. Parts that belong to one ledger, such as a
stream's room, are left out whole, and may grow freely.

## The fields that needed thought

- **Read marks stay behind.** They exist to fence a running reader, and none outlasts its cluster. A new reader takes whatever marks it finds
  for known, so they would change no answer, except to fence a reader that began before the import.
- **A claim** travels with its folder and without its process. An archive that starts beside the import may look before the claim comes, and claim
  after. That would read as a rival's claim, so one without a process yields to the same folder.
- **A group that left** is marked as having left elsewhere. An import keeps away a group that has left *here*, and without the mark a later
  export could not have brought back one that had subscribed again.
- **Claims, scripts and leavers are merged,** also into a stream that keeps its own record, but only at the first import of another
  cluster's export. A repeat would otherwise undo a script's `confirm`.

## What is left

An archive that has claimed its group in the new cluster before the import keeps it, whatever its folder.
