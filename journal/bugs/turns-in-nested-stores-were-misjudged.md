# The turns of colleagues and of root in nested stores were misjudged

**Found by.** A tester, of the fixes for [nested stores](nested-stores-share-no-turn.md) and [a stranger's turn](strangers-turn-above-a-store.md).

**Showed.** Two saves over one base both succeeded, if the outer saver was root, or had a group that the machine does not list for him. And where an access list shared the folder, a colleague's dead turn stopped all saves.

**Cause.** The machine's list of groups was taken for complete. Root gives its turn to the store's owner, who passed for a stranger. A proof made a turn count, but did not let it be ended.

**Fix.** A group that is not listed leaves the turn in doubt. A turn of the outer store's owner always counts. A turn with a proof is ended like any colleague's.

A closed `.sheaf` still hid a turn. [Signs](nested-stores-guessed-at-rights.md) have since replaced all of this.

**Test.** In `interfaces/`: `turn_of_a_colleague_with_an_unlisted_group_is_missed`, `roots_turn_above_a_store_is_missed` and `dead_turn_in_a_shared_nested_store_stops_all_saves`.

**Cost.** Root's dead turn in such a store stops the inner saves until it is deleted, as their error says. A save that may not end a slow colleague's turn gets `SHEAF_DENIED`.
