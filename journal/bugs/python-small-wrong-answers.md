# A negated view lost its sign, and an empty list saved nothing

**Showed.** `z.conj().imag` was saved as +2 for -2. `{"a": []}` succeeded with no array. A tensor could not be resized after a save.

**Found by.** A tester, which was a language model.

**Cause.** PyTorch's DLPack drops the sign. An empty list is a rank without blocks. PyTorch's `numpy()` fixes a tensor's storage.

**Fix.** A negated view is refused. So is an empty list in the save of a job of one rank, or in a load from a checkpoint that lacks the name. numpy gets a tensor's memory by its address.

**Test.** `test_python.py` and `torch_ranks.py`.

**Cost.** A save in which each of several ranks gives an empty list still omits the array.
