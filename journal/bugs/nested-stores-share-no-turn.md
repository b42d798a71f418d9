# Two saves of one file both succeeded, through stores that are nested

**Showed.** `run/f` of the store `DIR` is `f` of the store `DIR/run`. Saves 2 and 3 both committed over 1, one through each, and the flat file ended as 2.

**Cause.** Each store keeps the turn of a file in its own `.sheaf`, under its own name for that file.

**Fix.** Once a change has its own turn, it looks for the same file's turn in every directory above and below the store, on that file system. While one is taken it goes no further,
and a save gets `SHEAF_UNAVAILABLE` if that lasts. Each takes before it looks, so they cannot both miss each other. A turn counts only if its user may be able to write the store.

Refusing names that cross another store was the other option. It leaves the race open, since the inner store may be made after the look.

**Test.** `folder/nested_stores_both_commit_over_one_base`.

**Cost.** A few lookups in each commit, for each level of the path. If a job dies in its turn, saves through the other store are refused until the file is next used
through the first, or the turn is deleted, as the message says.
