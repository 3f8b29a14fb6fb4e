# Exact rules and rare cases

The manual gives each rule that a user must know. These notes have the finer ones, as they stood when [it was shortened](../short-manual.md) for release 0.6.0. They are not kept up to date: the code and its tests are the authority.

| Note | Subject |
|---|---|
| [Calls](calls.md) | Calls that race or fail halfway, late ranks, and the bounds on a stream's past |
| [Clients](clients.md) | Runs, subscribers, workers, early puts, packing, conversions, and each language |
| [Room](room.md), [catalogs](catalogs.md) | Windows, loans, and records that leave the ledger |
| [Nodes](nodes.md), [flash](flash.md), [folders](folders.md), [recovery](recovery.md) | Starting, shunning, spilling, mounts, salvage and repair |
| [Export](export.md), [archive](archive.md) | Repeats, restores, rewinds and other clusters |
