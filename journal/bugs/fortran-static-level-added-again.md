# Fortran: a static time level that was added again stopped all saves

**Showed.** A model kept two time levels in a static array, and added the current one just before each save. Every save after the first gave `SHEAF_INVALID`. With an allocatable array, all succeed.

**Found by.** A tester of the clients.

**Cause.** `replaces` in `sheaf.f90` keeps an entry at another address unless that may have moved, so that two variables can load the same cells. The layout then has both levels, which overlap.

**Fix.** An entry that has served a call gives way to one with the same name and cells, wherever its variable is.

**Test.** `interfaces/fortran_static_level_that_is_added_again_stops_all_saves`.

**Cost.** Two variables that load the same cells must be added before the same call.
