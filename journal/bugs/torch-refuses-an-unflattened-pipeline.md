# A pipeline on an unflattened mesh could not save

**Showed.** Its stages were taken for replicas.

**Found by.** A tester, which was a language model.

**Cause.** The name `pp` was looked for only among the root mesh's dimensions.

**Fix.** It is looked for among the root's process groups too. A wrong guess there fails the save, as shards that overlap or replicas that differ.

**Test.** `interfaces/torch_refuses_a_pipeline_on_an_unflattened_mesh`.

**Cost.** None.
