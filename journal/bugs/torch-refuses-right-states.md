# `sheaf.torch` refused three right states at the restart

**Showed.** A stage with only tied weights, a wrapped optimizer with an unused parameter, and `SequentialLR` with a tensor for its rate.

**Found by.** A tester, which was a language model.

**Cause.** The first two met the new rules on keys and on lost tensors. The scheduler has one tensor under two names at its start.

**Fix.** A module's keys need only be those of some rank. An object's `state` may lose tensors, if the object has then dropped them. Its second name for a tensor gets a copy, and the comparison after the load decides.

**Test.** `interfaces/torch_refuses_a_stage_that_has_only_tied_weights`, `interfaces/torch_refuses_a_wrapped_optimizer_with_an_unused_parameter`, `interfaces/torch_refuses_a_sequential_schedule_of_a_tensor_rate`.

**Cost.** None.
