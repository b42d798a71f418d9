# The root's calls within a save do not grow with the nodes

## The problem

An old checkpoint counts towards `SHEAF_KEEP` only if it is whole, and only the length of each file shows that. The root asked for them all before it gave the outcome:
two calls for each old file. It also linked, read and synced all that a partial save inherits.

## Expiry

| option | |
| --- | --- |
| look at a sample of the files | a checkpoint that lacks another file would count, and the last whole one could expire |
| list the directories | that shows no lengths, and a file that is cut short must not count either |
| let the nodes look | the outcome would still wait for every old file, and so for a stuck target |
| **look after the outcome** | Chosen, for a checkpoint of more than 128 files. Up to that the look ends within the commit's own syncs, and a small job sees no change |

Such an expiry keeps the turn, so the next commit cuts it short, and so does the job's death. A job that saves very often would then never let anything expire.
So a save that finds a checkpoint too many does the expiry before its outcome. Leaving waits for it too, until the file system has been silent for 10 s.

## What a partial save inherits

With more than 32 segments or 8 groups of bytes, and more than one node, the links, reads and syncs are tasks like any others (`Task::Inherit`).
They go out after the save's own tasks. The root copies only those files whose sync has failed or is late.

## Measured

The root's calls for names and lengths in a whole save of 8.4 MB a node, in two saves at each size. They were counted from outside as the outcome arrived, so a few of the later ones are among them.

| nodes | by the outcome | with all that follows |
| ---: | ---: | ---: |
| 16 | 113, 113 | 164 |
| 64 | 194, 224 | 356 |
| 144 | 175, 230 | 685 |
| 192 | 157, 154 | 877 |

The time that sharing saves a partial save was not measured.

## Limits

- The root still lists and syncs one directory for each 256 grants, and unlinks every expired file in the background.
- A commit still has four renames between directories, for which Lustre takes a lock on the whole file system.
- A directory for each node was not built. It would spare the nodes a shared lock, but the root's listings and syncs would grow with them.
