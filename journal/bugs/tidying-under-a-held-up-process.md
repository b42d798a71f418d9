# Tidying under a process that was held up looked like an outage

**Showed.** The begin of a draft failed in a healthy folder, with `Unavailable: cannot write to DIR/.sheaf: entity not found`. Nothing was lost.

**Found by.** The simulator: `--scenario flat --replay 1233`.

**Cause.** A new directory is empty until its first file is written, and may be tidied away meanwhile. Sheaf left that to the retries of the whole step,
which judge by time. The process was paused for 20 s in its first try and cut off for 16 s in its second, and the folder was tidied both times.
After two tries that are so slow to fail there is no third, although the file system had answered and a third would have worked.

**Fix.** A step that finds its new directory gone makes it again at once, up to four times in a row, and only then fails. That holds for the ancestors of any directory
of Sheaf's own, and for the directories of a run, a change, a draft, the notes of reads and the files of jobs. A change takes a new ticket each time.
The rename that commits a file's first checkpoint and the wrapping of trash are as they were.

It does not explain [the test of tidying that failed once](tests-that-failed-by-chance.md): nothing there is known to have held up two tries for so long.

**Test.** `folder::tests::tidying` in `sheaf-store` tidies before every pair of calls of those steps, except that for the files of jobs.

**Cost.** A few more calls after `ENOENT`, and none otherwise.
