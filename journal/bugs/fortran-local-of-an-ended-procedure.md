# Fortran saved a local array of a procedure that had ended

**Showed.** A procedure added its local array to a layout, and returned. The save gave `SHEAF_OK`, and stored what the stack then held.

**Found by.** The fix of [freed locals](fortran-saves-a-freed-local-of-add-fields.md).

**Cause.** Only what `add_fields` had added was compared with the end of the live stack.

**Fix.** Outside `add_fields`, [nothing on the stack may be added](fortran-component-passed-on.md).
A first fix compared each address with the end of the live stack. It missed a small variable, which the call's own frames cover.

**Test.** `interfaces/fortran_saves_a_local_of_an_ended_procedure` and `interfaces/fortran_saves_a_small_local_that_has_ended`.

**Cost.** A variable that is added once needs `save`.
