# A training job's state

**The problem.** A trial with 32 lines of glue restored sharded state twice as fast as `torch.distributed.checkpoint` (dcp). But such glue is right only for even shards
along one axis. The work was in finding where it would be silently wrong.

## Decisions

**Ranks agree through Sheaf's save, and never through PyTorch's process group.** dcp gathers all ranks' plans, pickled, and so can tell who holds what. A rank that raises
before that leaves the others waiting for the group's timeout. Here every part of the state gives an attribute, and Sheaf already refuses attributes that differ.
So structure, placements, plain values and checksums are compared with no further round, and in the background. The price is in the next two points.

**A mesh does not say who else holds a shard.** With FSDP over tensor parallelism, a layer that is not split lives on `mesh["dp"]`, and the ranks along `tp` repeat it.
A pipeline's layers live on such a mesh too, and are not repeated. No rank can tell these apart by itself. These options were thought through, and only the last was built:

| option | why not |
| --- | --- |
| every rank saves its shard | the overlap refuses most models that have both kinds of parallelism |
| each shard is a replicated array of its own, which Sheaf compares and saves once | readers lose the global array, and a thousand ranks pass 65,536 arrays |
| gather the names through the process group | the wait above |
| the lowest such mesh saves, except along a dimension named `pp`, and all replicas give a checksum of their shards and names | chosen. A wrong assumption fails the save |

The checksum is the sums of the rows and columns of a table of 64-bit words, since PyTorch makes those on any device. It is not proof against a design, only against drift.
Rows have an odd length: with an even one, `x` and `-x` in doubles would have the same sums. HSDP's replicas are checked in the same way, and share the tensors among them.

**A strided shard has two meanings.** FSDP cuts what tensor parallelism has cut. `distribute_tensor` follows the same placements from left to right. They differ for 13 rows on a mesh of 3 by 2.
The first guess was that a shard's size always tells which it is. A search of 1 to 199 rows, 32,001 and 50,257, on 16 meshes, found 15 of 3,216 cases in which some rank's does not,
such as 27 rows on 3 by 4. None had fewer than four ranks along `tp`, or more than 199 rows. Those are refused.

**An optimizer that has not stepped has no tensors.** A load that fills only what the state has then restarts Adam from nothing, with no word. PyTorch's `get_state_dict` makes a step
with zero gradients instead, which advances the count of steps. Here the state may hold the optimizer itself, and the missing tensors are made like their parameters.
An empty dictionary gets new plain tensors, and is refused if it would need a `DTensor`. `load_state_dict` also rounds an optimizer's tensors to their parameter's type, such as
NAdam's `mu_product` beside bfloat16, which the load undoes.

**Tensors that share memory** are loaded into copies, written, and compared. Two names for one weight are otherwise a race between two values.

**`Partial` is refused.** Its sum needs the process group, and rounds.

**Not done.** A tensor on a device is copied by PyTorch and then again by the snapshot. Tied weights are stored twice. Each `PerRank` tensor is an array for each rank, which limits a job to 65,536 of them.
