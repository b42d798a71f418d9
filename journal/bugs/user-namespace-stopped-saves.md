# Saves failed in a rootless container

**Showed.** In a user namespace that maps only its own user, every save to a group's directory gave `SHEAF_UNAVAILABLE`. So did every save below a turn that a stranger had planted.

**Found by.** A tester of the proofs of group in nested stores, which caused it.

**Cause.** There all other users and groups have one number. The proof could not be given that group, and the stranger passed for the owner of the outer directory.

**Fix.** A proof that cannot be made is left out, and that number is taken for nobody in particular.

**Test.** `interfaces/save_fails_in_a_user_namespace` and `interfaces/strangers_turn_stops_saves_in_a_user_namespace`.

**Cost.** As before those proofs, a store in such a container can miss another user's turn in a store above it, and a store below can miss its turn. See `folder/container_hides_the_outer_store`.
