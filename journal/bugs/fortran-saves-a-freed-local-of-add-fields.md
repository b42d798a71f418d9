# Fortran saves a freed local of add fields

**Showed.** A local allocatable or automatic array of add_fields (`t = cells%t`, then add) is saved from freed memory, with SHEAF_OK and hundreds of wrong
cells; the guide forbids it, but the guard lets it through. That breaks promises 1 and 70.

**Found by.** A tester of the fixes.

**Cause.** `has_gone` in bindings/fortran/sheaf.f90 compares samples once, while the freed block is still untouched, and the save's own allocations then reuse
it.

A compiler's copy on the heap fared alike, and a load into either wrote to freed memory.

**Fix.** Whatever `malloc` hands out was free. So after `add_fields` the call claims the heap's free blocks for a moment (`crates/net/src/freed.rs`), and is refused if one overlaps a variable.
That never refuses a live variable. Memory that was freed and taken again, or a scratch array that is used for two fields, shows in a hash, which is now of all the bytes and not of samples.

| option | why it lost |
| --- | --- |
| compare what is sent with a hash from `add` | A load would still write to freed memory |
| take the bytes within `add` | It holds every variable twice |
| run `add_fields` again within `add`, and compare the addresses | It need not be recursive, and may allocate |
| `mallopt(M_PERTURB)` during `add_fields`, so that `free` overwrites the bytes | By our reading of glibc, another thread's `calloc` is not zeroed if that is switched off just then |

**Test.** `interfaces/fortran_saves_a_freed_local_of_add_fields`, and `interfaces/fortran_loads_into_a_freed_copy` for 17 sizes, in two threads, with a heap full of holes.

**Cost.** A call with a variable on the heap reads it twice more, and takes 2 to 3 ms longer besides, or more with many free blocks.
`sheaf_begin_save` of 100 MB took 29 to 37 ms, and 7 ms before. That compares a debug build with a release build, on a busy machine.

**Still open.** Only glibc's allocator gives up all its free blocks in this way. Others are asked for one block of each size.
In one run with tcmalloc that refused all the test's bad calls, of which 29 had got through without it.
Nothing is claimed within 32 MiB of a limit on memory. With 24 MiB left under `ulimit -d`, 3 to 5 of the first test's 24 saves succeeded with wrong cells. Which did varied from run to run, so no script shows that yet.
Comparing glibc's headers before and after cannot replace the claims: a block that is merged with free neighbours on both sides keeps its header and all its bytes.
