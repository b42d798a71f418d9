# Two saves of one file both succeeded, through stores that are nested

**Showed.** `run/f` of the store `DIR` is `f` of the store `DIR/run`. Saves 2 and 3 both committed over 1, one through each, and the flat file ended as 2.

**Cause.** Each store keeps the turn of a file in its own `.sheaf`, under its own name for that file.

**Fix.** Once a change has its own turn, it looks for the same file's turn in every directory above and below the store, on that file system. It waits for such a holder,
and ends it, as it would one in its own store. Each takes before it looks, so they cannot both miss each other. If both wait, the outer one goes first.
A turn counts only if its user may write the store, or a directory in it that leads to the file.

Refusing names that cross another store was the other option. It leaves the race open, since the inner store may be made after the look.

**Attacked.** The first fix only refused while the other turn was taken. So a job that died in its turn stopped all saves through the other store.
And a stranger could stop a store that its group may write, with a turn of his making in a directory above it. Both are mended.

**Test.** `folder/nested_stores_both_commit_over_one_base`, `folder/dead_turn_in_a_nested_store_stops_all_saves` and `interfaces/turn_planted_above_a_store_stops_its_saves`.

**Cost.** A few lookups in each commit, for each level of the path. A dead job's turn in the other store delays one save by 2 or 4 s.

A stranger whose rights cannot be told from modes has [an entry of his own](strangers-turn-above-a-store.md).

**Found by.** The outside review, and what is under "Attacked" by a review of the fix.
