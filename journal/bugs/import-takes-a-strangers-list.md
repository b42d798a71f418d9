# `sheaf import` took a stranger's list of arrays

**Showed.** In a sticky directory a stranger put a list beside the owner's file, and the import gave the bytes his names and types.

**Found by.** A review of the fix of [the dropped arrays](import-drops-arrays.md).

**Cause.** Any `IN.sheaf.json` was believed.

**Fix.** In a sticky directory the list must belong to the file's owner, the directory's, the caller or root. Otherwise the import is refused.

**Test.** `interfaces/import_takes_a_strangers_list`.

**Cost.** Three `stat` calls in an import that has a list.
