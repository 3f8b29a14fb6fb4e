# Leads on backups

Models that tested release 0.4.0, or read its code, left these suspicions about export, import, restore and the operator's
other tools. A name is that of a test in `tests/bugs`.

| Lead | Outcome | Evidence |
|---|---|---|
| `prune` deletes rewound steps that were restored in another cluster | Fixed | `prune_deletes_steps_restored_elsewhere` |
| `prune` deletes the only copy of a released step in `.rewound` | Fixed | `prune_deletes_released_step_that_stands` |
| A rebuilt index forgets `.rewound`, which `prune` then empties | Fixed | `HasOnlyStepsOf` refuses such a folder. Tried: the export exits with 1, and the step stays |
| A receipt is written before the seal, so it may vouch for a step that never completed | No loss | Tried with one part of two. A repeat finishes the step. If it was rewound, replaced and freed, a repeat skips it, as it would a whole one, though "imported before" is then too strong |
| After `forget`, a repeated import delivers released steps again | Fixed | `import_after_forget_repeats_released_steps` |
| A writer that opens before the import hides a forgotten rewind | Fixed | `early_writer_hides_forgotten_rewind` |
| A worker that starts before the import replaces the exported terms | Fixed | `early_worker_drops_exported_terms` |
| `forget` drops the news of a rewind | Fixed | `forget_erases_news_of_rewind` |
| A helping part skips its check of the index if a step was freed meanwhile | Fixed, by reading | `Exporter::Run` checks before every success. The race was not tried |
| A stream whose only subscriber has `every=2` cannot be restored | Fixed | `thin_subscription_cannot_be_restored` |
| After an abort in the new cluster, every repeated import fails | Fixed | Tried: it skips the step, and exits with 0 |
| Old releases' `down` and `node` delete a newer cluster | Fixed | `earlier_releases_delete_nothing`, `release_0_1_takes_down_new_cluster` |
| An old release's `init --force` replaces the key | A limit | Tried: 0.3.0 and 0.4.0 refuse, and so does 0.2.0 without `--force`. With it, 0.2.0 replaces the files |
| A repeated import prints "Imported" for a freed step that is still remembered | Not tried | By reading, that step has the same fingerprint, so the word is true |
| `down --discard` that is killed leaves part of a cluster | No loss | Tried at one point: a second `down` finishes, and `up` then works. The steps were to go anyway |
| `down` on a parent folder exits with 0 | Fixed | Tried: it exits with 1, and names a cluster's folder |
| A second `down` by 0.2.0 names the machine '' | Not tried | It is a message of that release |
| With one of three nodes dead, an upgrade in place has no leader | Open | Tried from 0.4.0: the other two had none for 40 s. The cause was not traced. The manual now says to have every node up |
| `remove` down to three nodes leaves wide stripes unprotected, with no reason | Not settled | One try ended protected, but its step may have had a narrow stripe |
| A backup folder never loses its freed steps | A limit | A restore needs them: see [restores with gaps](restores-with-gaps.md). A new folder starts empty |
| Release 0.4.0's `import --restore` rewinds today's nodes, and then fails | Fixed | `earlier_import_rewinds_and_fails` |
| `Loss::dropped` and `was_closed` have no rule of migration | No silent loss, but a wrong exit code | Tried with a salvage under 0.4.0, an upgrade, and a restore that lacks the last step, on an open and a closed stream. Consumers get `data_lost` at the close. The restore exits with 0, not 6, since 0.4.0 kept no list of the dropped steps |
| `Beginning::written_from` and `GroupProgress::retired` have none either | Not tried | By reading, the second only makes a step count as begun |
| Imported fields pack worse | Open | [import_packs_less](bugs/import_packs_less.md) |
