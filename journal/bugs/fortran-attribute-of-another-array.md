# Fortran asked for a text attribute of the wrong array

**Showed.** Built with `-O0`, `sheaf_get_attribute` of a text looked at an array `uv` in the place of `u`. The module's own test failed so,
but it was only built with `-O2`.

**Found by.** A developer, by the module's own test.

**Cause.** For `c_loc` of a text as an argument, gfortran 12 passes the text's length too. It was taken for the length of the array's name.

**Fix.** The address goes through a variable.

**Test.** `test_the_module_works_without_optimisation` in `bindings/tests/test_compiled.py`.

**Cost.** None.
