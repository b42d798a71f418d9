# Only an undoubted checkpoint counts towards `keep`

## The problem

A damaged checkpoint could push out the last good one. An edit of a flat file was noted only if a save or an import met the file at its name, so moving it away first
hid the edit. And `sheaf verify` wrote nothing, so rot that it had reported still counted. Two scripts showed that.

## The rule

A commit compares the time and length of each flat image with its mark, and `verify` leaves the note that jobs leave. The two places that noted edits have gone.

`touch` and `cp -r` change the time too, `rsync -a` and `tar` drop the mark, and people touch files to escape a purge. The first two options were reasoned, and the others built.

| an image whose time has changed | cost |
| --- | --- |
| never counts | With `keep` = 2 the next save keeps three. A folder with room for three then refuses every save |
| is read | After a copy, a file that keeps 200 reads 199 images in one save, and 198 in the next |
| is read only if it is the base of the save | Exact for `keep` = 2. With a `touch` before each save, a file that keeps 3 had 4, 5, 6 and then 7. After one `touch`, a folder with room for `keep` + 1 took one save and refused the next two |
| is read once two readings let one checkpoint expire, or the folder is full | Bounded. But the save that meets the full folder must copy its image, and failed for want of those few MiB |
| **is read, up to eight for each checkpoint too many, and marked as compared. A full folder has all read** | Exact up to `keep` = 9, and a file that keeps 12 had at most 13. Each image is read about once for each `touch`, within a save |

An image that cannot be marked, such as a colleague's, is read by each save that needs it. Only expiry goes by the new mark: many touched files have one time, which would be too weak a reason to replace `DIR/FILE`.

`verify` leaves no note in a sticky folder that lacks `.sheaf`, since whoever makes that directory there locks everybody else out.
A note is known only to its own store, and goes with `.sheaf`. Rot that nobody has read still counts: it can come just after any check.
