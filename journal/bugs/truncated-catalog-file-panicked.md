# The embedded catalog panicked if its file was cut short

**Showed.** `sheaf catalog` died of `SIGABRT`, with an assertion of redb's.

**Found by.** A tester of servers.

**Cause.** redb asserts that its file is as long as its header says, and is made of whole pages. Only an empty file was refused.

**Fix.** Both are checked before redb opens the file. The error for a damaged file says how to recover.

**Test.** `servers/truncated_catalog_file_panics`, and `a_database_that_is_cut_short_anywhere_is_refused`.

**Cost.** Sheaf reads five fields of redb's header.
