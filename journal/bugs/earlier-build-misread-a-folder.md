# A build from before pins misread what this one had saved

**Showed.** 5ba9d2ef exported a mix of two saves, and let checkpoints expire that had been copied into an archive.

**Found by.** A tester, which was a language model.

**Cause.** The place of a commit and the state of a close were added as fields that an earlier reader skips, although skipping them gives wrong answers.

**Fix.** Every description now has at least version 3, since any checkpoint may be copied later. So has a record on servers with a provisional close. 0.3.0 reads both. No description has a version that 0.3.0 lacks, since its `resume` would pass over that as damaged.

**Test.** `stored/earlier_build_misreads_this_ones_store`, `stored/last_release_never_resumes_past_this_ones_checkpoint`.

**Cost.** Builds from before pins can no longer read anything that this one saves in a folder. What 0.3.0 has saved stays as it is.
