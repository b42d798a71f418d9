# A stranger's turn above a store that its group may write stopped all saves

**Found by.** A review of the fix for [nested stores](nested-stores-share-no-turn.md), and a tester.

**Showed.** A user who could not even enter a store made a few directories beside it, in a sticky directory. Every save then gave `SHEAF_UNAVAILABLE`.

**Cause.** The machine did not know his groups, or the store had an access list. He might have been a colleague, so his turn had to count.

**Fix.** Such a colleague now proves his right. Before he looks for other turns, he leaves an empty `.sheaf-writer-UID` beside the file. A turn that is in doubt counts only with
that proof, or if it has the group of the file's directory. So most shared folders get no such file.

**Test.** `interfaces/turn_of_an_unknown_user_above_a_store_stops_its_saves`, and for the other side `interfaces/colleagues_turn_above_a_store_is_missed`.

**Cost.** That file, and a lookup in each commit to a subdirectory. Not measured. If everybody may write a directory above the store, and that passes on the store's own
group, a stranger whom the machine does not know still passes for a colleague.
