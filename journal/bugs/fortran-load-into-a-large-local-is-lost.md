# A load into a large local array of `add_fields` was lost

**Showed.** With 50,000 cells the resume gave `SHEAF_OK`, and the model had none of them. With 50 it was refused.

**Found by.** A tester, which was a language model.

**Cause.** A static variable needed no copy back, and gfortran makes large locals static.

**Fix.** Any variable that lacks its cells in the third run fails the load.

**Test.** `interfaces/fortran_load_into_a_large_local_leaves_the_model_as_it_was`.

**Cost.** An `add_fields` that fills a module's array, which the model copies back after the load, is now refused.
