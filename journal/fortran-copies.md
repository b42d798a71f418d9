# Fortran copies, or lends within the call

## The problem

`add_fields` noted addresses, and the call read them after it had returned. To catch what had gone meanwhile, the module hashed every array twice and claimed
the heap's free blocks. That guessed, and missed. These are wrong restarts with `SHEAF_OK`, of 24 sizes:

| the variable | glibc | with 100 MB of free heap | jemalloc | tcmalloc |
| --- | ---: | ---: | ---: | ---: |
| one work array for two fields | 24 | 24 | 24 | 24 |
| a local allocatable | 0 | 18 | 16 | 2 |
| a compiler's copy | 0 | 18 | 0 | 1 |

The module also crashed flang 22. With that mended, it saved `1 2 3 4` for `cells(::2)`, since it relied on gfortran to pack a `contiguous` argument.
And each `add` copied the whole layout: 8,000 blocks took 14 s.

## The rule

A variable is touched only when it is known to be what the model means. `add` within `add_fields` copies at once. `sheaf_lend` is part of the call's own statement.
What is added once must be static, and share its saved cells with no other such entry. The heap is not probed, and nothing is hashed.

All 24 sizes are now right in all three ways, under gfortran 12 and 14 and flang 22. 2,000 and 8,000 blocks take 8 and 38 ms to add.
A begin of 40 MB from `add_fields` raises the peak of memory by 71 MB, most of the rest being buffers, so there is no second copy.
`sheaf_lend` hands C the variable's address, and does nothing for each cell. These are seconds of processor time for a save of 256 MiB to memory, in three rounds in turn.
The build was not optimised and the machine was busy, so only the ratios mean anything.

| C | `sheaf_lend` | `add_fields` |
| --- | --- | --- |
| 0.75, 0.69, 0.70 | 0.71, 0.80, 0.71 | 1.01, 0.89, 0.91 |

## A load has a step between two reads

The copies must be handed over by a second run of `add_fields`. A third run shows whether the model has kept them, and one rank's failure must reach all.

| option | why not |
| --- | --- |
| the module calls `sheaf_load` a second time, to agree | a C or Python rank of a coupled model makes only one call |
| every load ends with a barrier | all languages would pay. And the later runs could overwrite what has been loaded: `add_fields` may refresh a static `step_copy` |
| rehearse before the load, with a marker in each variable | the model would compute with the markers, and a marker in a count changes the shapes |
| **the search for the checkpoint tells all ranks whether any has copies. If so, all read the copies first, and the rest after the hand-over** | chosen. The last read carries any refusal. A job without copies makes the same calls as before |

## What cannot be told apart

In the third run, a variable may have lost its cells because it is a temporary, or because `add_fields` fills a lasting array that the model copies back after the load.
The first must be refused, and the second followed the old guide. The third run gives the cells again, so a static array with memory of its own is right, and is accepted.
On the heap only probing could tell the two apart. Both are refused there, and the message says to copy back.

A large local array, which gfortran makes static, passes for a module's. If `add_fields` never copies it back, the load fills it and the model never looks.

## What testers changed

Both choices above lost data in plain use. A model that names its levels by a `step` that is added once needs that loaded *before* the hand-over.
To load such variables both before and after would read the large lent arrays twice. To refuse an `add_fields` that changes them would break the refreshed `step_copy`.
So all is loaded at once, and the last step loads again only the blocks whose hash the hand-over has changed.

The exception for static variables is gone too. No address tells a module's array from a large local one.

## Assumed sizes

flang gives an assumed size the extent -1, and nothing else has that. gfortran 12 and 14 set the upper bound to -1 and keep the lower one.
A dump of their descriptors showed that these pairs are equal in every field:

| an assumed size | a right program's | what the module does |
| --- | --- | --- |
| `t(*)` | the section `t(7:5)` | refuses both, unless the block starts at its array's end, where it can only be empty |
| `t(0:*)` | an idle rank's `x(0:-1)` | has the library refuse the save unless the ranks' blocks cover the array |
| `t(-3:*)` | `z(-3:-1)` | the same |

To refuse the last two on their own rank would break models that count from 0, or from below it. A load has no such evidence, since ranks may load any part.
So under gfortran a program that only loads into `t(0:*)`, through a dummy of any rank, still gets nothing. So does one that gives no `shape` for it.

## Strides

| option | why not |
| --- | --- |
| a C file that includes the compiler's `ISO_Fortran_binding.h` | models compile `sheaf.f90` alone and link `-lsheaf`, as the guide offers. A second source would break each such build. For that reason too the module is still one file |
| the library reads the descriptor | its layout is each compiler's own, apart from the first three members |
| **ask the compiler's own `CFI_address` where two neighbouring cells are** | chosen. The module passes that function to the library, which packs sections itself |

One habit of gfortran's still needs a check of its own: a component of polymorphic cells has a wrong stride, and only the descriptor's type shows it.

conda-forge's flang had no runtime library in the channel at hand, so the tests use Debian's.
