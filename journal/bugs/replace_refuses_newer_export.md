# replace_refuses_newer_export

**Open** where no import leads from the archived stream to the export. Nothing is lost, and the refusal's advice works.

**Found by** a model, in drawn chains of jobs.

**How it shows.** A job went on from an earlier checkpoint, and was exported before its archive had run. The next job imported those steps, and its
archive refused the first, even with `--replace`.

**Cause.** An imported step never replaces a row. The export does not say where its model began to write, as the first cluster would have told the
archive.

**Why it stays.** Exporting `written_from` would not be enough. An export that is older than the folder has one too, and to cut there would bring back
[old_export_replaces_newer_rows](old_export_replaces_newer_rows.md). Nothing orders two clusters that share no import, so the operator has to say
which is the newer, by a rewind and a restore.

**What was done.** A stream's record now lists its ancestors, each with its attempt and `written_from`. With `--replace`, an archive takes a step that a
model put in a later attempt of the stream that it last followed, or of a descendant. A shared import alone orders nothing: see
[The fate of each step](../fates-of-steps.md#which-export-is-the-newer).

**Tests.** `test_replace_refuses_newer_export`, which is expected to fail, `test_refusal_of_a_newer_export_says_what_to_do`,
`test_replace_takes_an_export_that_continues_the_archived_stream` and `test_replace_refuses_an_export_from_beside_the_archived_job`.
