# Fortran: a live variable was refused under `-flto`

**Showed.** `add_fields` added a local variable of the procedure that called the save. With `-O3 -flto` the save said that it had not outlived `add_fields`.

**Found by.** A tester of [the fix that brought `add_fields`](fortran-swap-before-the-first-save.md).

**Cause.** A variable of the module's marked where the live stack ends. Once its procedure was inlined, it lay among the model's own.

**Fix.** The mark is in a procedure that is called through a volatile pointer, and so has a frame of its own.

**Test.** `interfaces/fortran_refuses_a_live_variable_under_lto`.

**Cost.** None.
