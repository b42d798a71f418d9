# `sheaf.torch` rounded an optimizer's nested tensors, and undid its own conversion

**Showed.** Preconditioners of `float32` came back as `bfloat16`, and moments of `int8` as floats.

**Found by.** A tester, which was a language model.

**Cause.** The load put back a tensor at the top of a parameter's state whenever its type differed.

**Fix.** An optimizer with PyTorch's own `state_dict` gets its saved state whole, at any depth. Any other is asked for its state again, and only if that differs is the saved one put back. If it still differs, the load is refused.

**Test.** `bindings/tests/torch_states.py`, `interfaces/torch_resume_rounds_an_optimizers_nested_tensors` and `torch_load_undoes_an_optimizers_own_conversion`.

**Cost.** A wrapper around an optimizer whose state PyTorch rounds is refused.
