# Two fixes made an import and a load 20 times slower

**Showed.** A variable in chunks of one column, and a strided array with a map that has scattered padding.

**Found by.** A tester, which was a language model.

**Cause.** The import wrote each cell to its temporary file by a call. Python described each run of the map.

**Fix.** Stretches that lie close are written together. Padding is cut out only of an array that shares memory with another.

**Test.** `interfaces/import_of_a_compressed_variable_with_a_short_last_axis_crawls` and `python_load_of_a_strided_array_with_padding_crawls`.

**Cost.** None.
