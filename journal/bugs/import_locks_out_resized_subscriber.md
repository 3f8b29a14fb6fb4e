# import_locks_out_resized_subscriber

**Found by** a model, testing backup and upgrade.

**How it showed.** A group subscribed with a new size before the import, and was owed word of a rewind. Every reader then got `conflict`, in
either size.

**Cause.** The imported record replaced the group's latest size with that of the old cluster, so the present job looked like a replaced one.

**Fix.** An import that takes the record notes the size of each subscription that is here already.

**Test.** tests/bugs/nodes/test_import_locks_out_resized_subscriber.py.

**Cost.** None.
