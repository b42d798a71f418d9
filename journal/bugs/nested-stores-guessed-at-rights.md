# Nested stores miss real turns, and obey planted ones (open)

**Shows.** Two saves over one base both succeed if the inner store is in a container, the other `.sheaf` is closed, or the outer job is in a user namespace.
And a stranger's turn above a store stops the saves of a job in a user namespace.

**Found by.** Testers of [the earlier fixes](nested-stores-share-no-turn.md), which caused the last of these.

**Cause.** A change looks for turns in the other stores on the way to its file. It cannot always get there, and has to guess whether a turn's user may write the file.

**Tried, and undone.** A turn counted only by a *sign*: a hard link to its marker in `FILE.sheaf`, which all savers of the file see, and only they can write. That mended all but one of the scripts below. But:

- The contract has all that Sheaf keeps in `DIR/.sheaf` (promise 9), and a sign lay outside it.
- A sign outlives a crash, and cannot say whether a turn that is out of reach is alive. With one store and one user, it stopped all saves after a `mv` of the directory or a `cp -al` of the folder.
- Two first saves still both succeeded, since there was no `FILE.sheaf` yet.

The old bug takes two stores for one file, and the new one did not. Two stores that cannot see each other's `.sheaf` share only the user's own directories, so any fix has to keep something there.
Moving the turn itself there would not do either: whoever ends a turn must record its outcome in the holder's store.

For that reason, too, a dead job's turn stops the saves of one that sees its store read-only. Even a turn that has committed cannot be passed over,
since its ranks may be only paused, and learn their outcome from its checkpoint being the newest.

**Test.** `folder/dead_jobs_sign_stops_saves` and `folder/dead_jobs_sign_stops_saves_after_a_move` guard against the attempt.
Expected to fail: `folder/container_hides_the_outer_store` and `folder/dead_turn_behind_a_read_only_mount_stops_all_saves`, and in `interfaces/`: `closed_turn_above_a_store_is_missed`,
`closed_turn_below_a_store_is_missed`, `first_turn_below_a_store_is_missed`, `turn_from_a_user_namespace_is_missed`, and the two `strangers_turn_stops_*_in_a_user_namespace`.

**Then.** Having the second save take its checkpoint back was [tried and undone](hidden-rivals-both-committed.md) too.
