# running_node_deletes_half_copied_file

**Found by** a model, testing release 0.6.0.

**How it showed.** Running nodes delete spill files that are being copied back, if they had not missed them. Each file is replaced by a copy that has
its length and a third of its bytes, as `mv` from another file system or a restore gives. A reader comes by. Then the copy ends.

**Cause.** Only a file that a node has seen vanish is in `AbsentFiles` (src/store/flash). A replaced one counts as damaged, so its records are
discarded and the file is then removed by its name.

**Fix.** **Open.** The rule that its finder proposes: a node deletes a file for damage only once the ledger has freed or rebuilt all that it held. A
design that is not built: treat a file that a start finds incomplete, or in which a record fails, as absent, which already means that it is never
removed and is read again. Remove it once the node holds all that the ledger lists for it, and no step that it had a part of is lost. The hard case is
a disk with no room beyond `--flash`, where repair needs the file's space.

**Test.** `test_running_node_deletes_half_copied_file`, which is expected to fail.

**Cost.** None.
