# An export in each task's directory wrote only the first

**Showed.** All tasks exited with 0, and only rank 0's directory had the file.

**Found by.** A tester, which was a language model.

**Cause.** Tasks shared a command if their words were the same.

**Fix.** They also compare the absolute paths of their stores and files.

**Test.** `folder/export_in_each_tasks_directory_writes_only_the_first`.

**Cost.** None.
