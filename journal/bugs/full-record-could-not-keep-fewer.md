# A file whose record was full never saved again

**Showed.** With `SHEAF_KEEP=100000`, saves got `SHEAF_NO_SPACE` and were told to lower `keep`. Neither `sheaf keep` nor `SHEAF_KEEP` did that.

**Found by.** A tester of long runs.

**Cause.** A setting could raise a file's own number, and nothing could lower it.

**Fix.** `sheaf keep N FILE` does, and the refusal names it.

**Test.** `servers/file_with_a_large_sheaf_keep_never_saves_again`.

**Cost.** None.
