# Resuming past a damaged checkpoint

## The problem

A job could load the checkpoint before a damaged one, but its next save was `SHEAF_CONFLICT` until a person ran `sheaf rm --after`. Users of SCR, PyTorch and Orbax have all asked for the same remedy.
Nothing here was chosen by a measurement.

## The choices

| question | chosen | rejected |
| --- | --- | --- |
| who tries the checkpoints in turn | the ranks, by ordinary finds and loads. Each step depends only on outcomes, which all ranks share | the root, within one call. A rank's pieces depend on the checkpoint's list of arrays |
| when the file is listed | only once the newest has failed | always. A restart would then wait for a stuck description that it does not need |
| when the damaged ones go | at the job's first save, and only those in that listing | in `resume`. A job that only analyses would change the run |
| where, in a folder | through the file's turn, into `FILE.sheaf/set-aside/` | a direct rename, which a holder that had lost its turn could still land on a new checkpoint of that number |
| where, on servers | a file of their own, in the same change of the catalog | a list in the file's record. Reclaiming, repair and recovery would each have to learn of it, and no command could read it |
| one that is pinned by hand | set aside, and never freed | refusing the save, which stops the chain for a checkpoint that nobody can read |

A resume of a whole checkpoint costs one collective call more than a load. In it the root forgets what the job had passed over before.

`go_back` reads the file's record first, and then makes sure that its run is not lost. In the other order, a root that was paused until the next job had saved would remove that job's checkpoints. No test pauses it there.

## What it costs

- On servers, `sheaf status` counts a set-aside file's damage until somebody removes that file.
- A flat file's first save has one process read the checkpoint that the file goes back to. If that finds rot which the job had not read, the job's saves fail with `SHEAF_CORRUPT`.
- The simulator makes none of these calls yet. A script kills a job after each rename of setting aside, and a command after each of pinning.
