# `ncmpi_close` succeeded without its independent writes

**Showed.** Each rank opened one file by itself, and the first close committed it. Another rank then wrote in independent mode, in place. Its write failed, or another program
replaced the file, and its `ncmpi_close` succeeded. Such a close also left the file's other hard links without its writes while another writer was open.
With no commit before it, a close succeeded if a rival saved the file between the closes of PnetCDF's two handles. On a stored file it succeeded if another open had committed its writes,
and a rival had then saved the file.

**Found by.** A tester of MPI-IO found the first two, and the search for their twins the others. The fix of [a hang](paths-pnetcdf-close-hung.md) had brought them to a static PnetCDF.

**Cause.** PnetCDF's second handle left its changes to the next close. But the common handle had changed nothing itself, so it checked nothing. In place, the second
handle ended as at `MPI_Finalize`, which drops a failure.

**Fix.** The close that follows takes the second handle's changes for its own, on both routes. On a path that handle has its own ending, `HandOver`, which passes a failure on in place too.
So errors still come from the common close, on all ranks, and the other links get one copy, not one for each rank.

**Test.** `paths/pnetcdf_close_in_place_hides_a_lost_write` and `pnetcdf_close_forgets_its_second_handles_writes`.

**Cost.** Such a close makes the checks, and the copy to other links, that any writer's close makes.
