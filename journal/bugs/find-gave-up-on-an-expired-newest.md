# A load of the newest gave up after one save

**Showed.** The checkpoint expired while its list of arrays was read, and the load gave `EXPIRED` although the next was there.

**Found by.** A tester, which was a language model.

**Cause.** Only the second step of a load, which reads the cells, was tried again.

**Fix.** Finding the newest is tried again too. That covers `sheaf_find`.

**Test.** `folder/load_of_the_newest_gives_up_after_one_save`.

**Cost.** None.
