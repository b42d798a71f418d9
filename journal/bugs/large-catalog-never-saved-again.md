# A large catalog never saved again

**Showed.** With 1,050 files of large attributes, the records passed 256 MiB. After one restart every save gave `SHEAF_UNAVAILABLE`, and not even `sheaf rm` worked.

**Found by.** The outside review.

**Cause.** Servers, listings and recovery read all records in one answer, which has a limit. Nothing kept the records below it.

**Fix.** The head has the total size of the files' records, which every change keeps up to date (`core/tally.rs`). A commit that adds a checkpoint beyond 64 MiB is refused with `SHEAF_NO_SPACE`. One that replaces a checkpoint is taken up to 80 MiB, so running jobs and repair go on. Reading in pages lost: each server would still hold the whole copy in memory. The records of runs [have a limit of their own](jobs-that-never-left-filled-the-catalog.md).

**A catalog that an earlier, unreleased build had let pass 256 MiB** stayed refused. An answer may now have 2 GiB, which is etcd's own limit, so `sheaf rm` can bring such a catalog down.
Until then its servers take more than their 512 MB, and the answer must still arrive within 5 s.

**Test.** `servers/large_catalog_never_saves_again`; the tests in `core/src/tally.rs`; `a_catalog_that_an_earlier_build_has_grown_past_256_mib_is_read`.

**Cost.** A cluster holds a quarter of the records that it could before it broke: by estimate, 40,000 small files with `keep = 2`. The head has a new field, which maintenance fills in for an older catalog.
