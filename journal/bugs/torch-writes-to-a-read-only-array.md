# `sheaf.torch` crashed on a read-only array

**Showed.** Every restart died of SIGSEGV. A reversed or big-endian array was refused.

**Found by.** A tester, which was a language model.

**Cause.** `torch.from_numpy` forgets the flag, and knows no such layouts.

**Fix.** These are loaded into copies. A read-only array must then equal its copy.

**Test.** `bindings/tests/torch_states.py`, and `interfaces/torch_resume_writes_to_a_read_only_array`.

**Cost.** None.
