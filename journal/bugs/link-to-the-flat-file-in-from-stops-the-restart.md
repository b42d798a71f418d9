# A link to the flat file in `SHEAF_FROM` stops the restart

- **Finder:** a tester of the refusals of misplaced restarts.
- **Symptom:** a run's folder has a symbolic link, a hard link or a copy of the flat file in `SHEAF_FROM`. The restart gets `CONFLICT`, although both have the same bytes.
- **Promise:** a file that has no checkpoint in the folder is read from `SHEAF_FROM`.
- **Cause:** `refuse_unimported_here` in `naming.rs` refuses any file of that name, without asking whether it is the image that would be read.
- **Test:** `testing/regressions/folder/link_to_the_flat_file_in_from_stops_the_restart.py`.
