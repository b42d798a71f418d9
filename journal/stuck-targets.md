# A stuck storage target does not stop a save in `segments`

## The problem

With one target of 16 stuck, each save took 12 s more, until a task was raced from another node. The write that lost kept its
window for good, so after five to nine saves a node had none left, and the save hung. The job could not exit either, since
it waited for those threads. `folder/stuck_target_hangs_saves` hangs in its second save without the fix.

## The files of tasks

The coordinator gives a file up when **one call** on it has taken longer than whole tasks do, and the same node begins that task
again under a new epoch. `core/hedge/stuck_files.rs` has the limits. An abandoned call keeps only its thread and its file:

- It has no hold on its window. Only the kernel has the address, so the window is used again at once. If the target wakes,
  the file gets whatever is there by then. No manifest names that file, and it was unlinked before the commit.
- It runs on threads of their own, for which no other work waits, and the end of the job only a second.
- A file gets two windows until it has stored one, so that the node's other tasks go on and show what is usual.

## Measured

Three runs of each build in turn, on 32 cores, with disks played by a shim. The later build also has strands.

| one target of 16 | before, s | after, s |
| --- | ---: | ---: |
| healthy, 16 nodes, 40 MB/s a target | 3.4 to 4.9 | 3.4 to 3.7 |
| ten times slower | 14.8 to 16.8 | 4.3 to 4.5 |
| stuck | not reached in time | 4.1 to 4.5, and once in each run 6.8 to 8.0 |
| stuck, 4 nodes, in memory, where a save takes 0.2 s | the eighth save does not end | 58 saves, the worst 2.1 |

## The options, weighed and not built

| option | why not |
| --- | --- |
| write the late window to a new file, and keep the rest | through the page cache it is the sync that sticks, when the windows are gone. So the task must be able to begin again anyway |
| let the node decide, by its own writes or by a probe | it has about four files. With queues, healthy writes take from 0.2 to 3 s, and a probe on an idle target says nothing of a long sync |
| race the task by its age | a node that is only slow would get twice the work, and a rival on the same node needs the windows that are stuck |
| a budget for abandoned windows, or a small first write | the first runs out. The second does not help when a target stops in mid-file |

## Sheaf's own files

The rule above left out manifests, descriptions, a run's records, and the old checkpoints that a commit looks at. Any of them on the stuck target held the save up.
One rule now covers them (`store/folder/stuck.rs`): only names are on the metadata server, so nothing on the way to the outcome waits for the bytes or the length of one file.
A new file that is late gets a rival under another name. An old one is done without, and is not asked again until it has answered, which bounds the threads.

A save does need a few facts about the checkpoint before it, such as its format and how many to keep. They are its *outline*.

| where the outline could be | |
| --- | --- |
| in the description alone | that is a file, which may be stuck |
| in a name | it would change what is stored, and a name is too short for the expired series |
| **in an attribute of the directory, and in the job's memory** | Chosen. Lustre keeps such attributes only if it is mounted with `user_xattr`, hence the memory |

## A task that begins again

It was compared with the usual task, which had queued behind many others. When its second file was stuck too, it waited as long again.
It is now compared with the quickest twentieth, once four times as many tasks have ended as are running.

On 16 nodes, with 16 targets of 40 MB/s played by a shim, and 1.6 GB a save. Other work kept the machine's load between 66 and 294.

| | saves | median, s | worst, s | bytes written |
| --- | ---: | ---: | ---: | ---: |
| healthy | 6 | 3.5 | 3.7 | 1.001 |
| one target ten times slower | 6 | 4.5 | 6.4 | 1.03 to 1.04 |
| one stuck | 58 | 4.8 | 10.4 | |
| one stuck, before this change | 16 | 5.1 | 13.8 | |
| all three times slower, before this change | 6 | 10.0 to 10.4 | | 1.001 |

The aim was at most 3 s more. Eight of the 58 saves missed it, five of them by less than 0.4 s. No process had more than 56 threads or 45 descriptors.

## Limits

- Each stuck file keeps one or two descriptors and about two threads. A process has room for 1,024 such threads, or a quarter of its limit of descriptors.
- Under `ulimit -v` the ordinary threads are used, so a stuck call keeps the job from exiting.
- A save with too few tasks to compare waits 10 s, and a second for each 20 MiB.
- A partial save reads what it inherits, and so waits for a target that holds any of that.
- Only shims have played the target. A file system that makes an unlink wait for a stuck write would hold up the commit.

## A look that is given up is no sign of being in touch

A leader whose neighbour is quiet reads the run's `lost` file, to learn whether its own node is cut off. Doing without that file made the read
end well on a node that was cut off, which then blamed its parent (seed 3681 of `flat`). A hint that is given up is now followed by a look at
its name, which needs only the metadata server. An error in its place would have made a stuck target look like a cut.

## A task of many files

Such a task began again from its first file, and so could meet the target every time. That was taken for the cause of the hangs in `stuck-long-tasks`. It was one of three.

| change | seeds that hung |
| --- | --- |
| A task that begins again *tries* each file with one synced page, and makes another if that takes 0.4 s. It uses no strands | 8 of 10 |
| The restarts of others put off a task's first restart 16 times at most. Stuck tasks had held all windows, so no restart could help, and every limit doubled without end | 8 of 10, though a save now ended after 1,400 s |
| The time that tasks waited in such a jam no longer counts as the file system's pace | 4 of 8. Each save ended, but seven took over 4,000 s together |
| Once any task has begun again, that bound on first restarts holds even while the pace is unknown | 0 of 10. The seven saves took 70 to 2,600 s together |

Such a save is still slow. Too few tasks end to show the pace, so the first restart comes after 10 s and a second for each 20 MiB.
Trying every file of a job's later saves would end that. It was not built, because one needless restart would then cost those saves their strands.
