# absent_flash_loses_only_copy

**Found by** a model, testing the repair around failed flash.

**How it showed.** Two nodes' flash folders were away in turn for a few seconds, while the other disks were full. Both came back
whole, and a reboot then lost 11 of 49 steps.

**Cause.** A fragment that was rebuilt in memory forgot its unreadable copy on flash, whose file was deleted. That had been
harmless while the fragment stayed on its node, and was written again. Once it could be shed, nothing was left to take back.

**Fix.** An unreadable copy is kept beside the one in memory until another is synced. It counts as spilled again if a check reads
it.

**Test.** `BadDevice.ACopyThatCannotBeReadIsKeptUntilItsReplacementIsSynced`, and
`BadDeviceTest.OneThatReturnsTakesBackWhatNoOtherFlashHas`.

**Cost.** Writing the fragment again needs room on flash beside the old copy.
