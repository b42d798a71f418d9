# An optional `PerRank` kept cells of a damaged checkpoint

**Showed.** The resume gave step 1, with a tensor of step 2.

**Found by.** A tester, which was a language model.

**Cause.** The failed try had filled it in place, and the next left it alone.

**Fix.** Its tensors are loaded into copies.

**Test.** `interfaces/torch_resume_leaves_cells_of_the_damaged_checkpoint`.

**Cost.** Memory for those copies.
