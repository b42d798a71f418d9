# `sheaf_get_dimension` named the wrong axes of a table of texts

**Showed.** `station` and `tracer` came back as `string8` and `station`.

**Found by.** A tester, which was a language model.

**Cause.** It counted the axis of the texts' length, which every other call of the module leaves out.

**Fix.** It leaves that out too.

**Test.** `interfaces/fortran_names_the_wrong_axis_of_texts`.

**Cost.** None.
