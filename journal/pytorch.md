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

## Loading without guesses

Testers got six wrong states from a resume that succeeded. The worst came of ranks that saved different keys in one dictionary.

| option | why not |
| --- | --- |
| an attribute for each rank, which says which keys it had | every rank's list would then differ, so each save of any job would send them all whole |
| an array with a cell for each rank | the layout is needed before any cell is read, and earlier checkpoints have none |
| take a list unless it is a subset of another | a rank that has exchanged one key for another still gets its neighbour's |
| also take the keys of all ranks, if the state has those | built first, so that earlier checkpoints would load. A rank that had dropped a key got it back. It now takes a `PerRank` to ask for that |
| **take a list only if it and each other list both have a tensor that the other lacks** | chosen. A pipeline's stages do. The program has then asked for its tensors by name |

An object's `load_state_dict` may convert or ignore what it is given, and no flag says which. So the object is asked for its state again.
Only the bits of real numbers are compared, since a data loader's generator may move on at once.

`bindings/tests/torch_states.py` draws states that have all these shapes, and allows a refusal only where it has put in a reason for one.

## Beside dcp

`bench/yardsticks/pytorch.py DIR --layers 4`, three times on an idle machine of 32 cores, with the `quick` build and PyTorch 2.13 for processors. 8 ranks save 2.5 GB in 108 tensors,
and 6 restart. Each figure is one run's median of three, in seconds. dcp was best with 4 threads, and with a stager that keeps its copies.

| | Sheaf | dcp | ratio | target |
| --- | --- | --- | --- | --- |
| in memory: save | 1.50, 0.26, 0.27 | 0.23, 0.25, 0.24 | 6.45, 1.02, 1.12 | 1, missed |
| restart | 0.31, 0.30, 0.31 | 0.64, 0.64, 0.60 | 0.48, 0.47, 0.52 | 0.5, about met |
| pause | 0.11, 0.10, 0.14 | 0.12, 0.13, 0.12 | 0.93, 0.80, 1.19 | 0.5, missed |
| on ext4: save | 0.87, 1.55, 1.17 | 0.72, 0.78, 0.84 | 1.22, 1.98, 1.39 | 1, missed |
| restart, cold | 0.65, 0.67, 0.68 | 0.94, 1.00, 1.06 | 0.68, 0.67, 0.64 | 0.5, missed |
| pause | 0.13, 0.13, 0.12 | 0.12, 0.12, 0.14 | 1.05, 1.07, 0.84 | 0.5, missed |

- The Python of `sheaf.torch` takes 8 ms of a call with 108 tensors. The rest is the library's.
- Both pauses are one copy of the state, at about 21 GB/s. Sheaf copies with one thread a rank and dcp with four, so the memory may be the limit. Then only a save without a copy can halve it.
  The first pause took 0.21 to 0.29 s, and once 1.39 s. The trial's peer had paused for a second because it had one process, and new memory each time.
- On ext4 Sheaf's first save took 0.56, 0.70 and 0.83 s, which is no longer than dcp's. **Its second took 2.5 to 3.0 s in every run, and the cause is not known.**
  That is the first save that expires a checkpoint, while dcp's old files are removed and synced outside its time. But with 0.5 GB, on a busy machine, saves that expired one were no more than a fifth slower.
- The slow saves in memory were the first on a fresh machine, where Sheaf goes first and may have paid for untouched pages. That was not checked.

**Not done.** A tensor on a device is copied by PyTorch and then again by the snapshot. Tied weights are stored twice. Each `PerRank` tensor is an array for each rank, which limits a job to 65,536 of them.
