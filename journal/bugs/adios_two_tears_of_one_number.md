# adios_two_tears_of_one_number

**Found by** a model, testing the clients.

**How it showed.** Two sets of ranks failed at one step number, and then appended together. The torn step stayed, and the reader stuck at it.

**Cause.** What the ranks remembered was taken for the same if its attempt and step were.

**Fix.** The declarations' digests are compared too.

**Test.** `test_adios_two_tears_of_one_number`.

**Cost.** None.
