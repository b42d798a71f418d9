# A negated view lost its sign, and an empty list saved nothing

**Showed.** `z.conj().imag` was saved as +2 for -2. `{"a": []}` succeeded with no array. A tensor could not be resized after a save.

**Found by.** A tester, which was a language model.

**Cause.** PyTorch's DLPack drops the sign. An empty list is a rank without blocks. PyTorch's `numpy()` fixes a tensor's storage.

**Fix.** A negated view is refused. An empty list was refused at first, where no rank had the array. That refused the resume of a model that had saved no patches on a level yet, so the guide now says what it means. numpy gets a tensor's memory by its address.

**Test.** `test_python.py` and `torch_ranks.py`.

**Cost.** None.
