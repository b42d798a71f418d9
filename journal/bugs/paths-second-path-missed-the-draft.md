# On ordinary paths, a second path to an open file missed its draft

**Showed.** A job wrote a file through a covered link, and opened it again by its real path, which was not covered. It read the old bytes. If it wrote, it changed the previous file,
and the first handle's close failed. A rank without the setting that spelled the path differently did the same.

**Found by.** The outside review.

**Cause.** An open outside the patterns was matched with open files by its string, and only within its process.

**Fix.** Such an open now looks beside the file for its job's record, and joins the draft if there is one.

**Test.** `paths/second_path_of_a_file_reads_old_bytes`, which now has both cases, and `paths/rank_without_the_setting_writes_in_place`.

**Cost.** Every open that is left to MPI makes about six more system calls on its first rank. Not measured.
