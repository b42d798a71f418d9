# Fortran loaded a lent and an added array into one

**Showed.** With `before => now`, the load gave `SHEAF_OK` and one level.

**Found by.** A tester, which was a language model.

**Cause.** What `add_fields` adds was compared with nothing, and the lent block was loaded again after the check.

**Fix.** After the last run, its variables are compared with those that are lent or added once.

**Test.** `interfaces/fortran_loads_a_lent_and_an_added_array_into_one`.

**Cost.** If `add_fields` copies a work array to memory that is also lent, the lent cells win. That looks just like a refreshed variable.
