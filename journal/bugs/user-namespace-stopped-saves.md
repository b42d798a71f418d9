# Nested stores misjudged users in a rootless container

**Showed.** In a user namespace that maps only its own user, every save to a group's directory gave `SHEAF_UNAVAILABLE`. And a job there finished a turn that a stranger had
planted above its store, so that his bytes replaced the flat file.

**Found by.** Two testers of the turns of nested stores, which caused it.

**Cause.** There all other users and groups have one number. A proof could not be given that group, and the stranger passed for one of its members.

**Fix.** A proof that cannot be made is left out. A turn of that number is never finished.

**Test.** `interfaces/save_fails_in_a_user_namespace` and `interfaces/strangers_image_replaces_a_flat_file_in_a_user_namespace`.

**Cost.** Without the proof, a store below can miss the turn of a colleague in such a container, and both saves succeed (`interfaces/turn_from_a_user_namespace_is_missed`, open).
We kept the fix, since that takes two stores for one file, and the old bug stopped every save with one.

**Still open.** A stranger's turn above the store stops such a job's saves (`strangers_turn_stops_saves_in_a_user_namespace`, `strangers_turn_stops_a_groups_saves_in_a_user_namespace`).
We tried to ignore a turn of that number, and undid it: root's turn was then missed, and two saves succeeded (`roots_turn_is_missed_as_nobodys`).
