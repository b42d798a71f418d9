# Sound classic files were refused as damaged

**Showed.** One had a variable that was renamed outside define mode. Another was made in memory.

**Found by.** A tester, which was a language model.

**Cause.** The library fills a shortened name up with null characters, and a file from memory ends in old heap.

**Fix.** Null characters at a name's end are dropped, if its padding has nothing else: without that condition, one flipped bit of a length made a scalar of an array. Data after the last variable count only in a file with records.

**Test.** `interfaces/import_refuses_a_classic_file_after_a_rename` and `import_refuses_a_classic_file_that_was_made_in_memory`.

**Cost.** A file from memory that has records is still refused, since its tail looks just like records that a dead writer had not counted yet. The message says to use `nccopy`.
