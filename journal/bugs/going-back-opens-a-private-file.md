# Going back opened a private flat file to everybody

**Showed.** After `chmod 600 DIR/sea` and `sheaf rm sea --after 1`, the file had its old mode again, and so had every later checkpoint.

**Found by.** A tester of the fix of [private files](private-files-became-readable.md).

**Cause.** Only a new image got the rights of the file that it replaced.

**Fix.** So does an old one that takes the name again, if that file is private.

**Test.** `interfaces/going_back_opens_a_private_flat_file`.

**Cost.** The old checkpoint's image stays as closed.
