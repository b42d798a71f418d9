# `sheaf.torch` dropped what only some ranks had saved

**Showed.** Beside a frozen stage, Adam resumed without its moments.

**Found by.** A tester, which was a language model.

**Cause.** Where ranks saved different keys, the load took the list that the fresh dictionary had, which was the idle rank's.

**Fix.** Such a dictionary loads only if it shows its stage by tensors, or is wrapped in `PerRank` and asks for the keys of all ranks ([why](../pytorch.md#loading-without-guesses)).

**Test.** `bindings/tests/torch_states.py`, and `interfaces/torch_resume_drops_the_optimizers_state`.

**Cost.** A dictionary that differs between ranks only in plain values, or whose keys are among another rank's, is refused. It needs `PerRank`.
