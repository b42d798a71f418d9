# Proving that a checkpoint descends from another

## The problem

A partial save counts on the rest of the file being as its job last saved or read it. Other jobs may have saved since, so its base need only descend from that checkpoint.
The guard took any higher number for proof. Four scripts mixed two states past it, after `sheaf rm --after` or a restore.

## The options

Only the first and the last were built.

| option | why not |
| --- | --- |
| ask the file's list of expired numbers | It passed a number that had been used again and had expired, and refused a start from `SHEAF_FROM`, whose numbers the store never had |
| record each going back, as a database records its timelines | A restored backup and a directory that is deleted by hand record nothing |
| list the last N attempts in each checkpoint | A job that saves rarely beside one that saves often is refused after N saves |
| keep the last call of each run | A job that goes back and saves on would vouch for the checkpoints that it had given up. Each open through MPI-IO is also a run of its own |
| **keep the last checkpoint of each branch, which only one process continues** | Chosen |

## The rule

A process continues its branch only if the base descends from its own last commit to that file. Otherwise it begins a new one. So a branch never forks, and a branch and a number name one checkpoint for good.
Each checkpoint copies the tips of its base, which may lie in `SHEAF_FROM`. Nothing is written when a file goes back. Two jobs that take turns have two tips, however often they save.

A process that forgets its last commit only begins another branch. A checkpoint of 0.3.0 is a branch of its own, with an unknown past.

On servers only the newest checkpoint has all the tips, so a file that keeps thousands stays within its record. Going back hands them to the new newest, cut off at its number.

## Reading an older checkpoint

A job may read checkpoint 10 to go back to it, or only to compare. The guard used to forget 30 then, and so allowed 20. It now keeps both, and allows a base that descends from 10 and shares nothing later with 30.
A job that reloads two time levels, 20 and then 10, may go on from either.

## What is not proved

A checkpoint has at most 1,024 other tips. It has none if its base was saved by 0.3.0, or if the base's description could not be read. The guard then refuses, and says that the file *may* have gone back.
To fall back on numbers there would have refused nothing new, but a guess must not accept. One seed in 5,000 of the simulator's `segments` is refused so, after a lost description.

Through MPI-IO, a later close of the job's own unbroken series passes without a look at the record, as before. So thousands of ranks may close in turn.
