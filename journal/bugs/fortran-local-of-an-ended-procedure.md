# Fortran saved a local array of a procedure that had ended (partly open)

**Showed.** A procedure added its local array to a layout, and returned. The save gave `SHEAF_OK`, and stored what the stack then held.

**Found by.** The fix of [freed locals](fortran-saves-a-freed-local-of-add-fields.md).

**Cause.** Only what `add_fields` had added was compared with the end of the live stack.

**Fix.** Each call compares all that its thread has added.

**Test.** `interfaces/fortran_saves_a_local_of_an_ended_procedure`.

**Cost.** None.

**Still open.** If the call's own frames or its callers' cover the whole variable, it looks alive. That is likely for a small one.
