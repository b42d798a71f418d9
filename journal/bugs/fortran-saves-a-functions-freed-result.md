# Fortran saved a function's freed result

**Showed.** `sheaf_lend("a", f(2))` saved garbage with `SHEAF_OK`.

**Found by.** A tester, which was a language model.

**Cause.** gfortran takes a result that is `allocatable, target` for a variable, and frees it when `sheaf_lend` returns. Its descriptor is that of a variable, and no attribute of the dummy makes the compiler refuse it.

**Fix.** The call refuses a loan whose memory is unmapped, or overlaps a new allocation of its size, up to 128 KiB. Either proves that it was freed, so no variable is refused. A larger probe would raise glibc's threshold for mapping, and so change the model's own heap.

**Test.** `interfaces/fortran_saves_a_functions_freed_result`. A block that the allocator keeps aside is still missed, mostly under tcmalloc, which `fortran_saves_a_freed_result_that_the_allocator_keeps` shows.

**Cost.** One system call and up to eight small allocations for each loan.
