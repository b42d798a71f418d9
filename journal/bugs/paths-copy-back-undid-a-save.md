# On ordinary paths, a copy back wrote over a later save by the file's other name (partly open)

**Showed.** A job's copy into a linked file's own inode met a fault. Another job saved the file by its other name, and its close succeeded. The first job's next try wrote over those bytes, and its close succeeded too.

**Found by.** A tester, who attacked [the longer wait for such a fault](paths-crash-parts-links.md#still-open). That had widened the gap from 1.1 s to 20 s.

**Cause.** The copy back looked for a rival's change only before its first try.

**Fix.** It notes the inode's version after each try, and goes on after a pause only if that is still the same. Otherwise the close fails with `MPI_ERR_FILE_IN_USE`, and says that the file has its new version.

**Test.** `paths/repeated_copy_back_undoes_a_later_save`.

**Cost.** After such a conflict the links are parted, and each name has its own job's save.

The fix first took a try's own change for a rival's if the fault had also failed `fstat`. An outage of 10 ms then tore the other name
(`paths/short_outage_in_the_copy_back_tears_the_other_name`, by a tester). A version that could not be seen is now not compared.

**Still open.** A save by the other name that falls within one try, as during a write that stalls, or in the pause after a try whose version was hidden, is still overwritten (`paths/slow_copy_back_undoes_a_later_save`). The version cannot tell that change from the job's own,
and jobs that use different names share no notes. A lock on the inode might serve, and has not been tried: HDF5 and ROMIO take locks of their own there, and some file systems have none.
