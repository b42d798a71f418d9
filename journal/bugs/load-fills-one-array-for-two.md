# A load gave two arrays one memory, and succeeded

**Showed.** A model that began with `before = now` resumed with one level in both.

**Found by.** A tester, which was a language model.

**Cause.** Only Fortran and `sheaf.torch` looked, each by itself.

**Fix.** The library refuses any load in which two filled cells share memory (`crates/sheaf/src/destinations.rs`). Python tells it which cells a copy stands for.

**Test.** `interfaces/python_resume_loads_two_arrays_into_one`, `test_python.py`, and the tests beside the check.

**Cost.** A load sorts its blocks by address. Only those whose memories overlap are compared row by row.
