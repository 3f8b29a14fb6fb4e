# forked_childs_record_is_lost_untold

**Fixed.**

**Found by** a model, testing forks.

**How it showed.** A forked child's write to its parent's file was refused, and the launch exited with 0.

**Cause.** That refusal was only printed.

**Fix.** It fails the launch, as does a question, since Python asks before it writes. A sync or a close does not.

**The price.** A child that only asks about its parent's open file, and ignores the error, fails the launch too.

**Test.** `test_forked_childs_record_is_lost_untold`.
