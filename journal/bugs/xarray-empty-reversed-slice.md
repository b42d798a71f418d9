# xarray gave cells for a slice that is empty

**Showed.** Of 6,000 random chains of selections, 205 differed from numpy's. In each the right answer was empty.

**Found by.** The outside review.

**Cause.** xarray's lazy indexing turns a slice such as `[-9::-1]` of five cells into `[-1::-1]`, which is all of them, before the backend
sees it.

**Fix.** The backend's variables replace an empty slice by a plain one first. None of the 6,000 differs now.

**Test.** `test_a_reversed_slice_that_starts_before_the_first_cell_is_empty` in `bindings/tests/test_xarray.py`.

**Cost.** It overrides a private method of xarray. If that goes, the fix does nothing, and the test says so.
