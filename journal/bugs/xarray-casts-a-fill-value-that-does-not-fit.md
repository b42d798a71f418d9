# The xarray engine masked cells by a fill value that their type cannot hold

**Showed.** 1e20 on `float16` masked infinite cells, and a text kept the dataset from opening.

**Found by.** A tester, which was a language model.

**Cause.** Every such attribute was cast to the array's type.

**Fix.** Only a number that stays finite, and does not become zero, is cast.

**Test.** `interfaces/xarray_casts_a_fill_value_that_its_type_cannot_hold`.

**Cost.** None.
