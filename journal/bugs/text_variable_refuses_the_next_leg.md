# text_variable_refuses_the_next_leg

**Found by** a model, testing the fixes of archives.

**How it showed.** A model with a `char` variable, such as WRF's `Times`, was refused a second leg with `--archive`. No release had this.

**Cause.** As in [upgrade_changes_fill_of_text](upgrade_changes_fill_of_text.md): the client gave text a fill value that the layer's own declaration
lacked.

**Fix.** The same.

**Test.** `test_text_variable_refuses_the_next_leg`.

**Cost.** None.
