# A backup of one file stops the restarts of others

- **Finder:** a tester of the refusals of misplaced restarts.
- **Symptom:** after `cp -r ocean.sheaf/70 .`, the restart of `ice`, which has the same size and a lower number, gets `INVALID`. So does the first read of every new file,
  also in a run that names this folder in `SHEAF_FROM` and may not change it. The message says to move ocean's bytes into `ice.sheaf`.
- **Promise:** 9 and 13.
- **Cause:** `misplaced.rs` takes a copy beside `FILE.sheaf` for that file's if the sizes are equal, or if the file is new. It does not ask whether the copy is of another file there.
- **Test:** `testing/regressions/folder/backup_of_one_file_stops_the_restarts_of_others.py`.
