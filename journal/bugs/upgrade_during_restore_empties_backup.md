# upgrade_during_restore_empties_backup

**Found by** a model, testing the operator's tools.

**How it showed.** Under 0.2.0, steps were exported, lost in a reboot and rewound. After the upgrade, an export dropped them from the folder with exit code 0.

**Cause.** The conversion never set `awaits_restore`, which version 2 lacks.

**Fix.** It is set for every stream that has been rewound over a loss. Version 2 cannot say whether a writer or only an import has put steps since, so the safe answer is taken.

**Test.** `Version2Log.IsConvertedWithEveryStepAndStreamAtTheFirstNewEntry`. The finder's script needs the program of 0.2.0, and was run by hand.

**Cost.** Until such a stream's next step, an export to a folder that has rewound steps of it asks for another folder.
