# import_mutes_producer_lost

**Found by** a model, testing backup and upgrade. Duplicates: `import_leaves_year_long_timeout`, `import_keeps_room_for_a_year`.

**How it showed.** A model that died after an import, before its first put, was never lost, and an idle stream kept its room for a year.

**Cause.** The import's fill timeout of a year became the stream's.

**Fix.** The stream takes the step's own timeout. The fingerprint, which the year had hidden, has a field.

**Test.** `test_import_mutes_producer_lost` in tests/bugs/export.

**Cost.** None.
