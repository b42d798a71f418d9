# What Sheaf may delete by itself

## The problem

Testers lost whole or pinned checkpoints in six ways within an hour. No byte had moved wrongly. Each time, Sheaf had concluded from a *failure to learn* something that a
checkpoint was worthless: an I/O error, a format that it did not know, a description that it could not open, or a count that had changed.

Two features had made old guesses dangerous. `resume` acts on `CORRUPT`, which until then had only been a message. And a lack of room frees what `resume` has passed over.

## The rule

Only a checksum, a length or a missing file proves damage. And by itself Sheaf deletes only what it has read to be its own, unpinned and superseded.

`crates/folder/src/deleting.rs` has every such deletion of one checkpoint in a folder. Each takes an `Unpinned`, whose fields are private to that file, and which only a description that has been read can give.
So a new caller cannot forget the check, and an error has no way to become a deletion.

| option | why it lost |
| --- | --- |
| read the description again just before each deletion | It is the same proof, at two more calls for each expiry, on a target that may be stuck |
| a status of its own for an unreadable file | Every binding and every script would have to learn it. `UNAVAILABLE` already means "try later" |
| treat a lasting `EIO` as any outage | One bad sector in an old description would again stop `ls`, saves and `rm` ([the bug](bugs/io-error-stops-other-checkpoints.md)) |

## "Saved since"

What was set aside is freed only once its file has a whole checkpoint that was saved since. Numbers are used again, so they do not show that, and clocks differ between nodes.
A description's ancestors do not show it either: if 20 and 30 are set aside and 20 is saved again, then 30 names a 20 among its ancestors.
So the directory's name has the number that the file went back to, and any higher checkpoint that was committed here is a later one.

## A move that fails

A checkpoint is first renamed into the turn, since that is what fences a holder that was paused. The turn cannot end while it is there, and so it used to be deleted if the second rename failed.
Leaving it would block every save and `rm`. It is now renamed back. The job that has passed it over looks for that afterwards, or its partial save would inherit from it.

## Pins of earlier builds

A description from before pins does not say where it was committed.

| option | why it lost |
| --- | --- |
| count all directories, against that description's own `keep` | Removing some of an archive still unpins the rest |
| also leave a note before `rm` or `pin` changes the count | `ls` may write nothing, so `rm -r` of two directories still unpins the rest. An archive of two is never pinned at all |
| compare the directory's time of birth with that of the commit | `mv` keeps it, and some file systems have none. It is a guess that deletes |

So all of them count as pinned. That removed the count from four places. It costs an upgraded run the room of `keep` checkpoints, which `ls` and a lack of room both point out.
