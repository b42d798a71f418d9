# A restart was refused after Python had saved a Fortran column again

**Showed.** After `sheaf.save(f, 2, sheaf.load(f))`, a model that asked for `t(1, 1, 30)` got `SHEAF_INVALID`.

**Found by.** A tester of the clients.

**Cause.** Such an array is in both orders, and Python calls it C's.

**Fix.** With at most one axis longer than 1, both orders lay out the cells alike. A load and inheritance now take them as the same (`is_laid_out_like`).
Storing all such arrays in C's order lost: stored ones would still need this rule, and `sheaf ls` would show a Fortran model's in C's notation.

**Test.** `interfaces/python_resave_changes_the_order_of_a_column`, and `arrays.rs`.

**Cost.** None.
