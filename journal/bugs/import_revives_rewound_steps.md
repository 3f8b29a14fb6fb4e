# import_revives_rewound_steps

**Found by** a model, testing the operator's tools.

**How it showed.** A restarted script repeated its import after its rewind, and readers got the discarded steps as the
new attempt's.

**Cause.** The import knew that they had been discarded, but refused only if a writer's step lay between.

**Fix.** Without `--restore` it leaves them out, says so, and exits with 1.

**Elsewhere.** The test also has the export's own cluster.

**Test.** `test_import_revives_rewound_steps`.

**Cost.** A rewind by hand, followed by an import, now needs `--restore`. Eight older tests gained it.
