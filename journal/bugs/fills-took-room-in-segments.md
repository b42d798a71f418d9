# Fill values took room in segments

**Showed.** 8 kB of particles took 268 MB in the first save from `SHEAF_FROM`.

**Found by.** A tester, which was a language model.

**Cause.** That save used the planner of flat files, which writes fills as bytes. `sheaf copy` wrote them too.

**Fix.** Both now copy only the layers, and keep the fills as fills. Only `flat` stores them.

**Test.** `folder/first_save_from_another_run_stores_holes_that_it_does_not_inherit`, and `a_copy_does_not_pass_a_fill_value_off_as_saved_cells`.

**Cost.** None.
