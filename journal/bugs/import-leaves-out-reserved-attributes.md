# The import still left out some attributes in silence

**Showed.** A user's `CLASS`, or an attribute of a foreign type that starts with an underscore.

**Found by.** A tester, which was a language model.

**Cause.** The libraries' own names were known by a pattern.

**Fix.** They are listed, and `CLASS` counts only on a dimension.

**Test.** `interfaces/import_leaves_out_some_attributes_in_silence`.

**Cost.** None.
