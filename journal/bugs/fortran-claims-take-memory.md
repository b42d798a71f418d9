# The search for freed Fortran variables takes the model's memory

**Showed.** A correct program saved 40 MB, and a small allocatable too. That breaks promises 18 and 27.

| heap | result |
| --- | --- |
| `MALLOC_TOP_PAD_` of 128 MiB | The peak of memory rose by 1.2 GB |
| 15,000 freed blocks of 56 KB that were hardly written | It rose by 820 MB |
| a pad of 64 MiB, no trimming, and `ulimit -v` of 1 GB | `SHEAF_NO_MEMORY` in 8 runs of 10. In the other two a small allocation failed, which aborted the process |

**Found by.** A tester of [the fix for freed locals](fortran-saves-a-freed-local-of-add-fields.md), which caused it.

**Cause.** `Claims::add_all_free` in crates/net/src/freed.rs writes to every free block, and goes on until the heap has grown three times, for each of four sizes.
Each growth adds a whole pad, which the check of the headroom does not count, and glibc need not give it back.

**Fix.** The claims of each size may touch 4 MiB, and take 16 MiB of addresses. In a heap with more free room than that, a freed variable can be missed.

**Test.** `interfaces/fortran_claims_fill_a_padded_heap`, `interfaces/fortran_claims_touch_unused_pages` and `interfaces/fortran_claims_use_up_the_limit`.
