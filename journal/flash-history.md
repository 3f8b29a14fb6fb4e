# A flash folder names its history

## The problem

Flash outlasts state folders. A node may find spill files of its own ledger, of a later state from which that ledger was put back, or of the last
job. Release 0.5.0 told them apart by generations: a file of one that the ledger had yet to deal meant a restore, but only between a salvage and the
next step, and only if an extended attribute did not call it a leftover. Each founding counts generations anew, and so does each branch of one. So every
change to that rule traded a [silent loss](bugs/late_flash_hides_restore.md) for a [false report](bugs/old_flash_joins_after_reboot.md), or
[back](bugs/restore_past_accepted_loss_is_silent.md).

## The options

| Option | Verdict |
|---|---|
| Generations, at any time | Built for 0.5.0 and undone. It put a healthy next job in doubt. It also sees nothing once the restored cluster has dealt as many |
| The founding alone | Built for 0.5.0 and undone. A founding that the ledger does not know may be a later one |
| The founding, its ancestors, the era and the count of starts, written once before any spill | The plan, not built. A backup that is of the same era as the later steps shows no later era. A higher count of starts is also what one node's restored folder sees in a healthy cluster |
| The history in each spill file | Not built. It changes the stored format, and is known only once every file has been read |
| The foundings, and a landmark that is on disk, kept up to date | Chosen |

A landmark names a reign and an index, and every sound salvage has passed one that was on disk. The ledger already judges clients by them, so no rule of
the ledger has changed. A history that names the ledger's founding and has not been passed is a restore. Any other folder is the ledger's own or an old
job's, and its generations are never evidence.

## Details that matter

- **A file, not attributes.** Some file systems have none, and `cp -r` drops them. The file is overwritten in place and has a checksum, so a full disk
  can take it. A damaged one proves nothing, and is written anew.
- **Nothing is dropped before the ledger has answered.** Otherwise the first audit would delete the later steps' files as freed ones.
- **The old history stays until the report is on disk.** Otherwise a reboot could take back both.
- **The first note of an era waits for an entry of a reign.** The landmark of an earlier entry would name a reign that a power cut can still undo, and
  that would read as a restore. This was found by reading.
- **[A thread of its own](bugs/hung_flash_hides_other_folders.md) writes it,** at most five times a second, and only when more of the ledger is on disk. A slow flash device so delays no sync of
  the ledger. A restore goes unseen by flash only if the backup is no older than the last note.
- **Folders that are joined bring their histories,** before their files.
- **An absent device is waited for unless the folder has proof.** [Trusting one that named no founding](bugs/old_flash_copy_passes_after_upgrade.md) was the last guess there.

The simulator keeps each machine's history, through wiped disks too, so a false report fails its seeds.

## What stays

Folders of releases up to 0.5.0 name no history. They are judged by generations as before, until their node has once served with this release.
