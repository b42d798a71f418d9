# A draft stays readable after its flat file is closed

**Showed.** `chmod 600 DIR/sea` ran while a job had the file open through MPI-IO. Other users read what it wrote afterwards, in its draft.

**Promise.** Rows 79 and 129.

**Found by.** A reading of the code.

**Cause.** A draft was [closed like `DIR/FILE`](draft-of-a-private-flat-file.md) only at the open.

**Fix.** From the start, a flat file's draft is closed to whoever may not write its directory. Looking again at each sync lost: it leaves unsynced writes and a dead job's draft open.

Those who may write the folder kept their access, so that they could free a dead job's draft. It is now closed to them too.

**Test.** `interfaces/draft_stays_readable_after_its_flat_file_is_closed`.
`interfaces/draft_of_a_closed_flat_file_stays_open_to_the_folders_writers` shows that.

**Cost.** One change of mode for each draft of a flat file.
