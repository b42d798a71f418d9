# A signpost's size made a model overwrite its history

**Showed.** Each job took its count of records from `inquire(size=)`. After four jobs the file had one record.

**Found by.** A tester, which was a language model.

**Cause.** A `stat` that succeeded was passed on, and gave the length of the text.

**Fix.** A rank's `stat` of a signpost gives the stored size. If that cannot be learnt it gives 2^60, at which no write succeeds. See [the design](../one-judge.md).

**Test.** `stored/signposts_size_makes_a_model_overwrite_its_history`.

**Cost.** A `stat` of a signpost asks the store, and one of any small read-only file reads it.
