# A flat file takes its rights as it is replaced

## The problem

An image took its rights when it was made, and [again when it was sealed](bugs/flat-save-undid-a-change-of-rights.md), and only from a file that not everybody could read.
So a save undid a `chmod` during its commit, any of the list of arrays during the save, and every change such as 644 to 664 or 444.

## The rule

Whoever gives the name to an image or a list passes on the old file's rights just before. It holds both files open, and passes them on again afterwards if only the old one has changed.

| option | why not |
| --- | --- |
| only before the rename | A pause just there loses a `chmod` |
| find the old file afterwards in its checkpoint | A list is in none, and nor is an imported file |
| hold it by its own name everywhere | NFS and FUSE move an open file aside before they replace it, so the name would be free for a moment. There it is held by a link in the turn. NFS was not tried |

Whoever may write the turn could put another's private file there, to have it opened. So rights go only to a link to the checkpoint's image, or to a file that reads as a list.

An image can now be read-only, and Linux then lets not even its owner change its mark. Marking lends it the right to write for that one call.

In a rootless container, an access control list that names an unmapped group cannot be set, and the file was closed to its team. If the new file has inherited a list that looks the same, it now keeps that.
That was once undone, because files in `.sheaf` inherit the folder's list and not their directory's. In [`.work`](work-beside-checkpoints.md) they inherit the right one.

## What remains

A colleague who finishes a dead job's commit cannot change that job's file. It then has the rights of the time of its sealing, and he is warned.
`interfaces/colleague_who_finishes_a_commit_undoes_a_chmod` shows it. If he refused, he would be locked out. If he left the old file, a paused rank could see success before it was replaced.
