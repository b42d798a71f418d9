# The name is the truth

## The problem

Under `SHEAF_FILES` a model names its restart by a path, and its script copies, moves and removes that path. The store answered with its newest checkpoint whatever was there.
Testers found four ways to a wrong restart with no fault and no message.

## The rule

The store answers for a path only while that has what Sheaf last put there, or nothing. Anything else fails the open, which names both versions.

- **A flat file** must be the newest image, or the very file that the newest image still claims. That claim existed already, for a crash between the commit and the rename.
- **A signpost** names one checkpoint. Before a commit it is rewritten to name the saving job too, and afterwards to name only the new checkpoint.
- **An empty path** hides nothing from a reader. A creation begins empty, if Sheaf has had the file there.

## What a signpost names

| option | why not |
| --- | --- |
| a random identity of its `FILE.sheaf` | The first plan. It catches a signpost from another directory, but not `mv previous rst`, nor a backup that is restored over its own folder |
| its checkpoint, written only after the commit | A crash in between looks just like putting the previous one back |
| the same, and its time of change to tell those two apart | Our own rename sets that time, and the servers have another clock |
| no signpost during a commit | A script would find no restart after a crash, and a creation would begin empty |
| **its checkpoint, and the saving job during a commit** | Chosen. It costs two rewrites for each close |

If a rewrite finds no room, the signpost gets the sticky bit, and then stands for any checkpoint, as those of 0.3.0 do. The library leaves signposts alone, so one also stands for what that has saved since in the same `FILE.sheaf`.

## A creation at an empty path

| option | why not |
| --- | --- |
| a rank's `unlink` or `rename` counts as `MPI_File_delete` | In `segments` a renamed signpost has none of the data. The job's good end would delete the save that the model believes it has kept |
| always begin empty | An import has never been at the path. Nor has a first commit whose close is still under way, and another rank's separate open would then drop its writes |
| always refuse | It fails a model that rotates its restarts, at the moment of its save |
| **begin empty if the file is known to have been there** | Chosen |

For the job's own checkpoint, the open's rank 0 must have seen the file at its path. For another job's, it is enough that MPI-IO has saved it, and that all nodes share the directory.
An open that can read or that appends may be a restart, so without the job's own evidence it is refused.
The decision names one checkpoint, and holds only for a draft that begins on that. The file is put back at its path only once that draft has begun, so separate opens agree.

A look that finds a checkpoint behind an empty path puts the file back. Otherwise a model would learn the size of its history, and then append to an empty file.
That reverses [an earlier choice](looking-first.md), and takes only a link. After the job's own save an empty path is simply missing, as without Sheaf.

## What is left

- No checkpoint records that it was shown at a path. So a file in `segments` or on servers that has only been saved as `sheaf:NAME`, and has no signpost, begins empty at a first creation by its path that cannot read. Its checkpoint stays as after any emptying.
- On servers, a directory on a local disk may be each node's own. An empty path there counts only if the open's rank 0 has seen the file go, or all servers are on loopback.
  An old signpost there is refused only if its time of change shows that it has been moved.

## The test

`stored/every_history_of_names_gives_the_file_or_a_refusal` runs 28 random histories without Sheaf, in `flat`, in `segments` and on servers.
Its first check against refusing everything only counted refusals, and failed on signposts, which no plain read can have. It now demands that a name to which nothing was copied or moved is never refused.
