# A stranger's turn above a store that its group may write stopped all saves

**Found by.** A review of the fix for [nested stores](nested-stores-share-no-turn.md), and a tester.

**Showed.** A user who could not even enter a store made a few directories beside it, in a sticky directory. Every save then gave `SHEAF_UNAVAILABLE`.

**Cause.** The machine did not know his groups, or the store had an access list. He might have been a colleague, so his turn had to count.

**Fix.** A turn that is in doubt counts only if an access list names its user, or he is shown to be in a group that may write. The turn's own group shows that, unless everybody may write
the outer store. Otherwise he leaves `.sheaf/member-UID-GID` in his store before he looks for other turns: an empty file with that group and mode 2010, which Linux refuses to anybody outside the group.

**Attacked.** The first proof was a file in the user's directory, which broke promise 9. And a stranger passed for a colleague where a directory that everybody may write passed on the store's group.

**Test.** In `interfaces/`: `turn_of_an_unknown_user_above_a_store_stops_its_saves`, `turn_with_an_inherited_group_stops_saves`, `colleagues_save_leaves_a_file_in_the_folder`, and for the other side
`colleagues_turn_above_a_store_is_missed`.

**Cost.** That file, and a few lookups in each commit to a subdirectory. Not measured. Where a site forbids the set-group-ID bit, a turn that needs the proof is not seen.

[Signs](nested-stores-guessed-at-rights.md) have since replaced the proofs.
