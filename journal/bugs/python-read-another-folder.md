# Python read `SHEAF_FROM` for a folder that it had named

**Showed.** `sheaf.load(name, cluster=control)` gave the cells of the spin-up.

**Found by.** A tester, which was a language model.

**Cause.** The environment's `SHEAF_FROM` was applied to any path.

**Fix.** It is dropped if `SHEAF_STORE` names another folder, by the rule that commands have.

**Test.** `interfaces/python_reads_another_folder_than_it_names`.

**Cost.** None.
