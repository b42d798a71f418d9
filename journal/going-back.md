# Going back on servers

## The problem

After a model has blown up, its newest checkpoints are worthless, and their numbers block the saves of the corrected run. A folder
had `sheaf rm FILE --after N`, and servers refused it.

Most of what it needs was there, because `sheaf rm` already lets a number recur. Bases, holds, repairs, pins and the mount name a
checkpoint by the attempt that saved it. Reclaiming spares what a kept manifest names. Expired numbers are all below N, so the
removed ones are simply absent, and count as never committed. No stored format changes.

## A swap may be tried twice

The answer to a swap can be lost, and the command then applies its rule again. In between, a job may have restarted from N and saved.
The options were only reasoned about.

| option | |
| --- | --- |
| Remove all above N at every try | One command goes back twice, and destroys a save that followed its first try |
| Remove just the checkpoints that the command saw | One that was committed on top of those survives, with their bytes, and N is not the newest |
| Record the command in the file's record | Exact, but a new stored field |
| **Remove all above N, if N's successor is one that the command saw** | chosen |

Everything above N descends from N's successor. If the command did not see that successor, then N has been the newest at some moment
since the command began, which is all that it promises. N too is known by its attempt, so a file that was written anew is left alone.

The rule has since become [stricter](bugs/rm-removes-a-later-save.md): a command that finds a later save on top of what it saw removes nothing.

## A second run

A run that finds no quorum may have changed the catalog, and a rollback may yet undo that. A second run then has nothing to remove,
but must not say so until that state is durable. So the rule asks for durable copies whether or not it changes anything.

## Checks

The simulator goes back under running jobs and drafts, and its model lets each command take effect once. It also goes back between
jobs while the catalog is rolled back and recovered, and with no server up (`--scenario lost-changes`).

Both mistakes were put in by hand. Removing all above N at every try failed 2 of 2,682 seeds of `jobs`. Asking for copies only
after a change failed 9 of 33 seeds of `lost-changes`.

The model checker does not go back. Its property that a success is never older than the newest checkpoint would have to be stated anew.
