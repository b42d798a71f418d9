# An export replaced a part of a checkpoint

**Showed.** `sheaf export ocean DIR/ocean.sheaf/1/description` succeeded, and checkpoint 1 could no longer be read. A link that led there did the same.

**Found by.** A tester of the commands.

**Cause.** An export looked only for the name of its own flat file.

**Fix.** It refuses any name in a checkpoint's directory, in `.work` or in `.sheaf`, of any store, once links are resolved.

**Test.** `folder/export_damages_a_checkpoint`.

**Cost.** One or two calls of `realpath` for each export.
