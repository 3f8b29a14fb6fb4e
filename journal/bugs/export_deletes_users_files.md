# export_deletes_users_files

**Fixed. It lost data.**

**Found by** a model, testing export.

**How it shows.** A consumer kept its results in `STREAM/STEP` under the export's folder. The next export deleted them.

**Cause.** A step's folder without a manifest was taken for litter.

**Fix.** Such a folder moves to `.displaced`, and the export says so. Refusing would have left the step unsaved at a job's end.

**The price.** A saved step whose manifest was deleted now stays there too.

**Tests.** `tests/bugs/backup/test_export_deletes_users_files.py`.
