# Drafts in a folder

A [draft](mpiio.md) was a file in the folder's log. When [checkpoints became directories](folder-directories.md) the log
went, and with it three things that drafts relied on: a compare-and-swap, holds, and one step that both commits a
checkpoint and notes that in the draft's record.

## What was chosen

A draft is a directory, `.sheaf/drafts/DRAFT/TICKET/`. The rules of its record moved from the ledger to `core::draft`,
and both backends apply them.

- **The swap** is a link to the next number in `records/`.
- **Holds** are hard links. A draft links what it starts from, so an open is a snapshot even if the file is removed.
- **The close** is an ordinary save. Its description names the draft and the revision, and whoever reads the record
  catches up from the newest checkpoint. Two members that close at once are rivals, and the loser looks again.

## Options

All were only reasoned about.

| option | why not |
| --- | --- |
| Swap by renaming `head-A` to `head-B`, and delete old records | After a lost reply and one more change, nobody can tell whether the rename won. A collective save must know |
| Numbered records, with the old ones deleted | A process that has paused could link to a number that is free again. So records stay until the draft ends, and each change lists them all |
| Prepare a draft with its first record, and then rename it to its name | A whole draft of the job can begin, commit and end meanwhile. The new one then has an outdated base, and every close fails. So the directory takes the name empty, and anybody who has seen it there may read the file and add the first record |
| Give a flat open its save's directory from the start | Each of a job's opens would have one, although only the last commits, and a dead job would leave them all. The open only checks that `DIR/FILE` can be replaced |

## What was wrong at first

- A checkpoint in `SHEAF_FROM` was the draft's base. If the other run saved while the file was open, the close failed with a
  conflict, although the draft had a copy of all that it needed.
- A file that is flat in `SHEAF_FROM` was taken to be flat in the store too, and could not be opened for writing in `segments`.

Both were found by reading, and then shown by tests in `test_folder.py`.

## What differs from servers

A collective save revises the record, and then gets its outcome. If its run is lost in between, the ranks get an error
although the draft has the bytes. MPI-IO then fails the close of that open.
