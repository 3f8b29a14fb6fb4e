# restore_revives_released_steps_of_intact_stream

**Found by** a model, testing the fixes to restores and imports.

**How it showed.** Restoring one stream put released steps back into another, whose model had rewound them. That model
got `conflict`, or its readers a mix of attempts.

**Cause.** A regression of `restore_recipe_drops_saved_step`. Any rewind made a released step due again, which was meant
to serve a rewind by hand.

**Fix.** Only a restore's rewind does.

**Test.** `test_restore_revives_released_steps_of_intact_stream`.

**Cost.** After a rewind by hand, released steps stay out, as in 0.4.0.
