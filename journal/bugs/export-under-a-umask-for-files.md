# `sheaf export` failed under a umask that is meant for files

**Showed.** Under `umask 177`, or a default access list without `x`, an export wrote the whole image and then gave "Permission denied". Nothing was lost.

**Found by.** A tester, attacking the turn that exports take.

**Cause.** That turn is made of directories, and their maker could not enter them.

**Fix.** Such a directory is opened to its owner.

**Test.** `interfaces/export_fails_where_directories_are_not_searchable`.

**Cost.** Two more looks in an export. Not measured.
