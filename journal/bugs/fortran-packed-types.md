# The Fortran module crashed under -fpack-derived

**Showed.** A save with an attribute died of `SIGSEGV`.

**Found by.** A tester of the clients.

**Cause.** gfortran packs `bind(c)` types too, so `c_attribute` in `bindings/fortran/sheaf.f90` loses the padding after its `type`.

**Fix.** The padding is a member. No other type that is shared with C has a gap, given pointers of 64 bits.

**Test.** `interfaces/fortran_module_crashes_with_packed_types`.

**Cost.** None.
