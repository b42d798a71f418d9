# Tasks that spelt one file differently did not share a command

**Showed.** Tasks in directories of their own each ran `sheaf import ../input f` by themselves, and all but one failed.

**Found by.** A tester, which was a language model.

**Cause.** The fix for exports in each task's directory compared absolute paths, with their `..`.

**Fix.** Paths are resolved as far as their last `..`.

**Test.** `folder/tasks_that_spell_one_file_differently_do_not_share_a_command`.

**Cost.** None.
