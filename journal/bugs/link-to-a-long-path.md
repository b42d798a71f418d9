# A link to a long path aborted Open MPI

**Showed.** Opening a short symbolic link to a path of over 255 bytes overran a buffer in OMPIO.

**Found by.** The outside review.

**Cause.** A long path was taken for proof that this MPI copes with one. But MPI alone would have seen only the link.

**Fix.** Under Open MPI, a draft whose path is too long is not opened unless the program's own path was too. The file is left to MPI, with the notice.

**Test.** `testing/regressions/paths/link_to_a_long_path_aborts_ompio`.

**Cost.** One reduction for each open under Open MPI. Its ROMIO, which cannot be told from OMPIO, loses the protection of such a file too.
