# A refused `sheaf keep` lowers another cluster's number

**Showed.** A cluster kept 5. `sheaf keep 1`, with a copy of its file that had another `id`, failed with "its catalog belongs to cluster …". The next save left one checkpoint. So did `sheaf keep 1 FILE`.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 31 and 149.

**Cause.** `Ledger::swap_by` writes first. The id is compared only afterwards, when the change is replicated. `change_policy` and `set_keep` make no confirmed read before that, as `sheaf rm` does.

**Fix.** `swap_by` compares the id before it writes, for every rule.

**Test.** `servers/refused_keep_lowers_another_clusters_number`.
