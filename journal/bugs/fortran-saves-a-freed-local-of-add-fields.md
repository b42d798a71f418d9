# Fortran saves a freed local of add fields

**Showed.** A local allocatable or automatic array of add_fields (`t = cells%t`, then add) is saved from freed memory, with SHEAF_OK and hundreds of wrong
cells; the guide forbids it, but the guard lets it through. That breaks promises 1 and 70.

**Found by.** A tester of the fixes.

**Cause.** `has_gone` in bindings/fortran/sheaf.f90 compares samples once, while the freed block is still untouched, and the save's own allocations then reuse
it.

**Test.** `interfaces/fortran_saves_a_freed_local_of_add_fields`.
