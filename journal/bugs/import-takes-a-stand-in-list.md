# `sheaf import` of a flat file could drop its attributes or its arrays

**Showed.** A flat save died between the renames of the image and of its list. An import of that file succeeded, and had no attributes, or no arrays.

**Found by.** A tester of the fix of [the dropped arrays](import-drops-arrays.md).

**Cause.** While the file is replaced, the list has only what is true of both files. Nothing said so.

**Fix.** That list has `"incomplete": true`, and an import refuses it. It also fails if the file is replaced while it reads the list.

**Test.** `interfaces/import_of_a_flat_file_drops_the_arrays`.

**Cost.** A new key in `FILE.sheaf.json`, which only that list has.
