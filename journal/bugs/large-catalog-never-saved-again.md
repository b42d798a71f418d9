# A large catalog never saved again

**Showed.** With 1,050 files of large attributes, the records passed 256 MiB. After one restart every save gave `SHEAF_UNAVAILABLE`, and not even `sheaf rm` worked.

**Found by.** The outside review.

**Cause.** Servers, listings and recovery read all records in one answer, which has a limit. Nothing kept the records below it.

**Fix.** The head has the total size of the files' records, which every change keeps up to date (`core/tally.rs`). A commit that adds a checkpoint beyond 64 MiB is refused with `SHEAF_NO_SPACE`. One that replaces a checkpoint is taken up to 80 MiB, so running jobs and repair go on. Reading in pages lost: each server would still hold the whole copy in memory. The records of runs [have a limit of their own](jobs-that-never-left-filled-the-catalog.md).

**Open.** A catalog that an earlier, unreleased build let pass 256 MiB is not mended. It is refused, as that build refused it, and nothing is deleted. Mending it needs reads in pages,
for which there was no time. No script shows it. This build cannot make such a catalog, so a script would first have to compile that earlier one, and then make 2,100 saves in about 6 GB of memory.

**Test.** `servers/large_catalog_never_saves_again`; the tests in `core/src/tally.rs`.

**Cost.** A cluster holds a quarter of the records that it could before it broke: by estimate, 40,000 small files with `keep = 2`. The head has a new field, which maintenance fills in for an older catalog.
