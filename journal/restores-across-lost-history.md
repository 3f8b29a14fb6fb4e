# Restores across lost history

## The problem

A restore asked one question: is the folder's cluster name ours? If so, it took the folder's attempts for a prefix of the stream's. If not, it
compared nothing. Both were wrong just when a backup is needed:

- After an accepted loss the name changes, though the stream's record is the same. The restore
  [revived replaced steps](bugs/restore_after_accepted_loss_ignores_history.md).
- After folders are put back the name stays, though the folder knows more than the cluster. The restore
  [skipped unread steps](bugs/restore_skips_steps_of_later_attempt.md).

To mend only the first would have brought the second to `--gone` with a stale survivor, as the model that found them warned.

## Whose folder it is

| Option | Verdict |
|---|---|
| Keep one name through foundings | Archives and stubs rely on the change, and an export must not update a folder that may know more |
| Every given-up founding's folder is ours | A stream that was lost whole and begun anew shares nothing with it, and would lose the guards against a stranger's folder |
| Ours, if the stream's record outlasted the loss | Chosen. The salvage notes that in the record, so nothing is guessed |

Quotas and dormant streams are still imported as a stranger's, since they may be what was lost.

## How far the histories agree

Attempt numbers alone do not tell, since a cluster that went back counts the same numbers again. The attempt at the last salvage does not
either, since a second reboot moves it. So the import asks whether the cluster has passed the folder's landmark, and if not, compares the two
lists of rewinds. All that went by the folder's attempt now goes by the last common one.

The folder's later rewinds then say which of the cluster's numbers are outdated. A restore rewinds to the first of those that is live, or that
the cluster has freed and the folder has not. It does not go back further, to the lost rewind's own step: consumers have read the later attempt up to
there, and nothing could give them those steps again.

To refuse, and advise a rewind by hand, was the first plan. But a rewind by hand does not check that the folder has every step that it discards, and so
can leave a hole untold.

A live step is discarded unsaved only if it was put in the folder's own era. One of a later era may have been put since the cluster went back.
A restore's rewind keeps aborts, so where an old abort has a later step's number, the restore stops and advises a rewind to that step.
