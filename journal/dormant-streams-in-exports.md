# Dormant streams in exports

The ledger keeps a finished stream as 12 bytes of its name's hash and a shared record. An export went by names, and so
left out 243 of an ensemble's 500 members.

| Option | Outcome |
|---|---|
| Fail the export if any stream is dormant | Rejected. It would stop every large ensemble's chain of jobs |
| Keep the names | Rejected. Records with names cannot be shared, and the ledgers of 0.4.0 have lost theirs already |
| Move the table by hash | Chosen |

An export reads the table in its 256 pages, so that no reply is large. An import sends it in commands of 32 KiB, after
the streams with steps, since a smaller cluster may lack room for all the names.

The hard case is a stream that is awake in the new cluster, as when its reader started first. The ledger must not have
it twice, so the command passes over it. The importer then asks for the names of the awake streams, hashes them, and
imports those that match in the usual way, with the usual guards. One that was rewound and has gone dormant again before
the import is refused, since its groups would not be told.
