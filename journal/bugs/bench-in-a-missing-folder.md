# `sheaf bench` in a missing folder gives a raw error

**Showed.** `sheaf bench --dir MISSING` gave "os error 2" for a path with a random name.

**Found by.** A check of the operator's tools with bad input.

**Promise.** Row 149.

**Cause.** The error from making the temporary cluster's folder was passed on as it was.

**Fix.** The error says that the given folder is missing, or else why nothing can be made there.

**Test.** `interfaces/bench_in_a_missing_folder_gives_a_raw_error`.
