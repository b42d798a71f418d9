# An open reader fails once its file is deleted by hand

- **Finder:** a tester of the drafts that lie with their files.
- **Symptom:** a job has a stored file open to read through MPI-IO. After `rm -r FILE.sheaf`, or a rename of a directory above it, its reads fail with "the writes of open … are gone".
  They succeeded while drafts lay in `.sheaf`, and still do after `sheaf rm`.
- **Promise:** an open holds the checkpoint that it reads, and `FILE.sheaf` may be deleted by hand.
- **Cause:** `make_draft_dir` in `draft_place.rs` puts a reader's links into `FILE.sheaf/.work` too, and they are found by their path.
- **Test:** `testing/regressions/folder/open_reader_fails_once_its_file_is_deleted_by_hand.py`.
