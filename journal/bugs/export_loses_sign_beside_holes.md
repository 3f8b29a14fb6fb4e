# export_loses_sign_beside_holes

**Found by** a model, testing missing values.

**How it showed.** In an export of a uint8 array with `_Unsigned = "false"` and holes, -1 read as 255.

**Cause.** It was widened to uint16, to make room for a mark.

**Fix.** Integers are widened in the type that readers give them, which is [recorded](../stored-forms.md).

**Elsewhere.** An archive that 0.4.0 began with such an array takes no more steps.

**Test.** `test_export_loses_sign_beside_holes`.

**Cost.** None.
