# Deleting empty directories aborted `sheaf rm`

**Showed.** Beside a loop of `find DIR -type d -empty -delete`, `sheaf rm f --after 1` failed after 25 s. It left a flat `DIR/f` as checkpoint 1, while 2 and 3 were kept.

**Found by.** A tester of the core.

**Cause.** A change that commits nothing had only its turn in its prepared directory. That was empty once it had taken the turn, and its absence means that it was aborted.

**Fix.** Such a change puts an empty file there when it begins.

**Test.** `folder/tidying_keeps_a_flat_file_from_going_back`.

**Cost.** One more empty file during a removal, a restart's repair of a flat file, or a late expiry.
