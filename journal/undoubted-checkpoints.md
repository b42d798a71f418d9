# Only an undoubted checkpoint counts towards `keep`

## The problem

A damaged checkpoint could push out the last good one. An edit of a flat file was noted only if a save or an import met the file at its name, so moving it away first
hid the edit. And `sheaf verify` wrote nothing, so rot that it had reported still counted. Two scripts showed that.

## The rule

A commit compares the time and length of each flat image with its mark, and `verify` leaves the note that jobs leave. The two places that noted edits have gone.

`touch` and `cp -r` change the time too, and people touch files to escape a purge. These options were reasoned, and only the last was built.

| an image whose time has changed | cost |
| --- | --- |
| never counts | With `keep` = 2 the next save keeps three. A folder with room for three then refuses every save |
| is read | After a copy, a file that keeps 200 reads 199 images in one save |
| is read and marked afresh | As that, once. It writes to old checkpoints, and fails for a colleague's |
| **is read only if it is the base of the save** | At most one image, before the turn. It is exact for `keep` = 2. A higher `keep` keeps up to `keep` - 1 too many for a while |

After `touch` that reading is the one by which the save already tells `DIR/FILE` for its own. After `cp -r` of a whole folder it is a second one.

`verify` leaves no note in a sticky folder that lacks `.sheaf`, since whoever makes that directory there locks everybody else out.
A note is known only to its own store, and goes with `.sheaf`. Rot that nobody has read still counts: it can come just after any check.
