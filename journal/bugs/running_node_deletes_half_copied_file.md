# running_node_deletes_half_copied_file

**Found by** a model, testing release 0.6.0.

**How it showed.** Running nodes delete spill files that are being copied back, if they had not missed them. Each file is replaced by a copy that has
its length and a third of its bytes, as `mv` from another file system or a restore gives. A reader comes by. Then the copy ends.

**Cause.** Only a file that a node has seen vanish is in `AbsentFiles` (src/store/flash). A replaced one counts as damaged, so its records are
discarded and the file is then removed by its name.

**Fix.** A file that a start finds incomplete, or in which a record fails, counts as absent: it is read again, and its sound records serve. The node
has it removed only once it holds all that the ledger lists for it, and no step is lost. The store numbers such files, and the node reads that number
before it audits, so that its verdict is never older than the damage. Asking the kernel whether someone has the file open was rejected by reading,
since a parallel copy closes and reopens it.

Reading such files again as often as vanished ones took most of a slow device from its check, so the first look comes after 10 s, and each later one waits twice as long.

**Test.** `test_running_node_deletes_half_copied_file`. It stopped waiting at the first status with a lost step, which is also what a restart shows until it has read
the files. It now waits for none to be lost, and then reads all, as does the test of the starting node.

**Cost.** Such a file is outside `--flash` meanwhile. On a disk with no room beyond that, its repair stays in memory until then, or waits for
releases. While any step is lost, all such files stay.
