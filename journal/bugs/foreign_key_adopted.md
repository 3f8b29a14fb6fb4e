# foreign_key_adopted

**Found by** a model, testing the operator's commands.

**How it showed.** Another account left its own `cluster.json` and key in a folder that both could write. The user's nodes adopted them, and
the user's put went to the other's cluster.

**Cause.** Nothing checked whose those files were.

**Fix.** Commands that run a cluster believe only the user's own settings files, or root's, judged on the open file and on its name. Clients
may be meant to use another's cluster, so they refuse such files only in a folder that everybody can write.

**Tests.** `test_foreign_key_adopted`.

**Cost.** A node's key must belong to its user or to root.
