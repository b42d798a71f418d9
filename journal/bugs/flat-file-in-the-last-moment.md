# A file that took a flat file's name in the last moment was destroyed

**Showed.** A person moved a file to `DIR/FILE`, or edited the one there, after Sheaf's last look and before its rename. A save or `sheaf rm` then destroyed it.

**Cause.** No call renames only over a given file.

**Fix.** The change to the name no longer destroys anything (`store/folder/displace.rs`). A free name is taken by a link. A file is removed by a rename into the turn, and replaced by
`RENAME_EXCHANGE` with a new link there, which is used once. That name says which files are expected. Whoever ends the turn, also after a crash, moves any other to `DIR/FILE.displaced-…`, and warns.

**Test.** `flat_file_put_there_during_the_rename_is_destroyed`, now with six cases. `--scenario flat-user` has lost its excuse, except for a replacement where there is no exchange.
In `--scenario flat-race` the person always acts in that moment. It found that a dead job's image, which stays staged a little longer now, could be published again after an edit. That is checked.

**Cost.** About six more calls on names in a flat save on a local disk, and two elsewhere. Not measured.

**Still open.** Network file systems cannot exchange two names, and there a save that replaces an image can still destroy such a file: `flat_file_put_there_is_destroyed_without_an_exchange`.
No fix exists. Only a rename can replace a name at one stroke, and it destroys whatever has the name by then. Moving the old file away first would be safe, but every reader
could then find no file in every save, against the brief. The plain rename is also used if the link is refused, as in a full folder.
A job that dies straight after such a race leaves the file in `.sheaf` until the next job, so deleting that directory loses it.

**Found by.** Reading, while fixing [a user's flat file](flat-users-file.md).
