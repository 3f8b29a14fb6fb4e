# put_seals_growing_empty_file

**Found by** a model, testing the operator's commands.

**How it showed.** `sluice put FILE` began just after the file was created, and sealed its rank with no bytes while the file was being
written. It exited with 0.

**Cause.** A regular file of size 0 was treated as a pipe, for the sake of `/proc`, so nothing remembered its state. Nor was `- < FILE` ever
checked.

**Fix.** The command remembers the state of every regular file, standard input included, whether it maps it or copies it, and compares
before it seals.

**Test.** `test_put_seals_growing_empty_file`.

**Cost.** Such a put takes one more round trip, for its seal.
