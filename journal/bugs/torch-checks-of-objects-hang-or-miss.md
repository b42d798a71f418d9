# The first checks of an object's state hung one job, and missed two changes

**Showed.** A wrapper with a collective `state_dict` left rank 0 waiting. Master weights that an optimizer converted back to `float32` stayed rounded. A wrapped optimizer's text was garbled.

**Found by.** A tester, which was a language model.

**Cause.** Only ranks that had tensors asked for the state again. An equal type was taken for equal values. Texts were not looked at.

**Fix.** How often an object's methods are called depends only on its kind. A tensor that equals the saved one's rounding gets the saved one. PyTorch's garbled text is refused.

**Test.** `interfaces/torch_resume_asks_one_rank_for_a_collective_state`, `interfaces/torch_resume_rounds_what_an_optimizer_converts_back`, `interfaces/torch_resume_garbles_a_wrapped_optimizers_texts`.

**Cost.** One more `state_dict` of every object that is neither a module nor a plain optimizer.
