# same_field_written_again_is_refused

**Found by** a model that tested 0.6.0, as a lead.

**How it showed.** A program that wrote a field of its last record again, unchanged, was refused. The manual refuses only other values.

**Cause.** Only values of up to 64 bytes were compared, from the notes.

**Fix.** The record that left last is still in memory, and is compared too. Earlier ones, and the large variables of a shared file, are still refused.

**Test.** `test_the_last_record_may_be_written_again_unchanged`.

**Cost.** None.
