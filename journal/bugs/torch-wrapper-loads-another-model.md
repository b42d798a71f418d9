# A wrapped model loaded although it was not the saved one

**Showed.** A renamed layer kept its random weights.

**Found by.** A tester, which was a language model.

**Cause.** Every object but a module could lose tensors, and a wrapper's `strict=False` ignored the rest.

**Fix.** Only an optimizer's `state` may lose tensors. Any other object must give back the tensors that it was given.

**Test.** `bindings/tests/torch_states.py`, and `interfaces/torch_wrapper_loads_a_model_that_is_not_the_saved_one`.

**Cost.** Such an object's `state_dict` is called once more.
