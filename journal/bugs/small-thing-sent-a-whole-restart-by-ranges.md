# A small thing sent a whole restart by ranges

**Shows.** A restart on another grid read 1.6 to 2 times its bytes, and more with more nodes, if an array with a `_FillValue` had a gap, or if one cell was wanted in tiny pieces.

**Found by.** Two testers, which were language models.

**Cause.** `scatter::plan` gave up for the whole call, because ranks could clear their pieces only with zeros, and because every cell had to fit in a page.
Two more limits were applied in the same way: that on the parts into which cells are cut, and that on the holes which updates have cut in bands.

**Fix.** `scatter::Limits` judges each cell, and one that fails is read by ranges during the first pass. A `Clearing` names its ranges and their values, zeros too, and ranks paint those with `Fill::paint`.
It leaves out the cells that go by ranges. Their tasks carry no pass, so a revoked clearing that arrived late would otherwise wipe them.

The tasks by ranges join the first pass because its bytes are counted exactly, so a lost byte still fails the call. In a file with holes that pass is the clearing, and the layers wait for them.

Three conditions still hold for the whole call. Over 1,024 layers are not reached by small saves, since compaction bounds the depth. One finely interleaved band, or one cell with many readers,
sends everything by scattering, which reads each byte once. A restart mirrors its save only if every node asks for just what one node saved.

**Test.** `folder/fill_value_makes_a_restart_on_another_grid_read_too_much`, `folder/few_tiny_pieces_make_a_whole_restart_read_twice`, and the unit tests of `core/scatter` and `sheaf/loan`.
The simulator's regrid scenarios now save arrays with fill values and read crowded headers, and their tests require both to be met.

**Cost.** Three messages have changed. A clearing takes one task for every 1,024 fills.
