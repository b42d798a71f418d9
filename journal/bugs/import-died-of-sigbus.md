# `sheaf import` died of `SIGBUS` if its input shrank

**Showed.** The input was emptied during the import, which died without a word. Nothing was committed.

**Found by.** The review.

**Cause.** The input is mapped, and a page past its end raises that signal.

**Fix.** The command handles the signal: it says what has happened, and exits with 1. The store treats it as any job that has died.

**Test.** `folder/import_of_a_shrinking_file_crashes`.

**Cost.** None. The input still must not change: one that is rewritten meanwhile is not noticed.
