# A lent variable displaced a static one

**Showed.** A load that lent a second variable for the same cells filled only that, with `SHEAF_OK`.

**Found by.** A tester, which was a language model.

**Cause.** The layout's entries counted as having served before the call's own were entered, and such entries are replaced.

**Fix.** Only an `add` outside a call replaces a static variable's entry.

**Test.** `interfaces/fortran_load_leaves_out_a_static_variable`.

**Cost.** A save with both is refused as an overlap, as in C.
