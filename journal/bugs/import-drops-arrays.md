# Export and import destroyed the named arrays

**Showed.** After the guide's export, `rm` and import, or after adopting `DIR/FILE`, a restart found no arrays. Names, types, shapes and
attributes were gone.

**Found by.** The outside review.

**Cause.** Export wrote only the cells, and import saved them as plain bytes.

**Fix.** Export writes `OUT.sheaf.json`, the list that a flat file has, and import commits the arrays of `IN.sheaf.json`. A list that does
not fit its file is refused. While export replaces the pair, the list says that it is unfinished, and import refuses that too. A user's own
file at the list's name is left alone.

**Test.** `interfaces/import_drops_the_arrays`, `interfaces/import_takes_the_wrong_list_of_arrays`, and the tests in
`store/src/folder/arrays_reader.rs`.

**Cost.** An export of arrays writes a second file, with four more syncs. The list has a new key, `texts`, only if an attribute is a text
such as "NaN". Lists without it mean what they did.

**Attacked.** Export and import, and adoption, kept every list bit for bit in both formats: 400 random doubles, NaN, -0.0, the extremes of an
integer, texts that look like numbers, odd names, empty arrays, and attributes without arrays. But [a stranger's list](import-takes-a-strangers-list.md) was believed.
