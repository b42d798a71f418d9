# In a folder, `sheaf export` took an expired checkpoint for one that was never committed

**Showed.** `sheaf export --checkpoint N` said that a reclaimed N "was never committed". An export of the newest failed beside a job that saved,
since it tries again only after `SHEAF_EXPIRED`.

**Found by.** The outside review.

**Cause.** The record that is put together from a file's directories had no expired numbers.

**Fix.** `record_of` takes them from the newest description, as a restart does.

**Test.** `folder/export_from_a_folder_takes_expired_for_never_committed`, and `the_record_of_a_folder_tells_them_apart_too` in `core`.

**Cost.** None.
