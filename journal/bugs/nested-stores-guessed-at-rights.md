# Nested stores missed real turns, and obeyed planted ones

**Showed.** Two saves over one base both succeeded if the inner store was in a container, the outer `.sheaf` was closed, or the outer job was in a user namespace.
And a stranger's turn above a store stopped the saves of a job in a user namespace.

**Found by.** Testers of [the earlier fixes](nested-stores-share-no-turn.md), which caused the last of these.

**Cause.** A change looked for turns in the directories above its store. It could not always get there, and had to guess whether a turn's user might write the file.

**Fix.** A turn counts only by what lies in the file's own directory, which all its savers see, and only they can write. That is the `.sheaf` there, or else a *sign*: a hard link to the turn's marker, in `FILE.sheaf`.
A sign whose turn can be reached is ended as before. One that cannot fails the save, unless its count of links shows that the turn has gone. The proofs of membership and the guessing are deleted.

Moving the turn itself into `FILE.sheaf` would not do: whoever ends a turn must record its outcome in the holder's store.

**Test.** `folder/container_hides_the_outer_store` and `folder/dead_jobs_sign_stops_saves`. In `interfaces/`: `closed_turn_above_a_store_is_missed`, `closed_turn_below_a_store_is_missed`, `turn_from_a_user_namespace_is_missed`,
and the two `strangers_turn_stops_*_in_a_user_namespace`.

**Cost.** Promise 9 has all that Sheaf keeps in `.sheaf`, and a sign is a second name for such a file outside it, during a commit or after a crash in one. Older builds ignore it.
A save that leaves a sign makes three more changes to directories, and ends its turn before it returns. Not measured. A job that dies in its turn stops the saves of one that cannot reach its store, until
the sign is deleted or the file is saved through that store. A read-only mount of it is no better (`folder/dead_turn_behind_a_read_only_mount_stops_all_saves`, open). Even a turn that has committed
cannot be passed over, since its ranks may be only paused, and learn their outcome from its checkpoint being the newest.

**Left,** by reading. A turn loses its marker one call before it ends. If whoever ends it hangs just there, a removal by its holder that hangs too can still land beside a save that cannot reach that store.
