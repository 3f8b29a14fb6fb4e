# Sealing 0.4.0

This was the first release to be sealed with catalogs, with archives, and with clients that must outlast an upgrade.

## Catalogs keep their format

A catalog's first byte was the ledger's version, so raising that would have made every node abort at the first catalog
that returned from 0.4.0's pages. Accepting both bytes is not enough either. A node that has lost a page makes it again
by encoding the catalog anew, and that page must fit the checksum and the parity of the others.

| Option | Why not, or why |
|---|---|
| Cut all catalogs again during the migration | It recalls a whole backlog into memory, and needs every page at once |
| Note the format in each edition | Right once a second format exists. Today it would choose between two equal encodings |
| A format of their own, which stays 4 | Chosen. A test compares the encoding of every converted step with the sealed release's |

## Recording the stores

The recorder of earlier stores ran unchanged on 0.4.0, and made stores with nothing on flash: its values now pack so well
that no step needs to spill. Only the test of a reboot showed that. The recorder now turns packing off, and a second one
makes packed steps spill by a quota.

One test of the recorded archives then read garbage in `step_count`, which looked like a damaged chunk. It was the test.
Dask's threads had stayed in the mounts of the case before, found no chunk there, and Zarr gave unset memory.
