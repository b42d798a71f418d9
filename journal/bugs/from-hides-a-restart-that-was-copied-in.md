# `SHEAF_FROM` hid a restart that was copied in

**Found by.** A tester of the operator's tools.

**Showed.** A flat file of checkpoint 50 was copied to a new folder, and the job ran there with its old `SHEAF_FROM`. It restarted from checkpoint 1 of that folder, without a word.

**Cause.** An ordinary file was looked for only when no checkpoint was found anywhere.

**Fix.** A read of the newest that is served from `SHEAF_FROM` looks for one in the store too, and gives `SHEAF_CONFLICT`.
At first that also refused a link to the other folder's flat file, or a copy of it. Those are now let through.

**Test.** `folder/from_hides_a_restart_that_was_copied_in`, `folder/link_to_the_flat_file_in_from_stops_the_restart`.

**Cost.** One more lookup in such a read. Beside a copy, one process compares that with the checkpoint.
