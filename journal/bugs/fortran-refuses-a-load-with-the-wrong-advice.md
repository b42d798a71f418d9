# An `add_fields` that only loads was refused with advice that it already followed

**Showed.** It added one work array for two fields, and copied each to the model.

**Found by.** A tester, which was a language model.

**Cause.** The third run finds the second field in the work array.

**Fix.** The refusal stays, and says to fill the array too. The module sees exactly the same of two fields that are loaded into one variable, of which one is lost. Only the model's reads differ.

**Test.** `interfaces/fortran_add_fields_that_only_loads_is_refused`.

**Cost.** None.
