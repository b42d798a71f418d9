# A flat save opened what an access control list had closed

**Showed.** A save let in a user whom a list kept out of a file of mode 0644, or of a directory of mode 0755. It also opened a private `FILE.sheaf.json`.

**Found by.** A review of the fix of [private files](private-files-became-readable.md).

**Cause.** Only the mode decided whether something was private, and the list of arrays took the umask.

**Fix.** A list that withholds the right to read or to enter makes it private too. A new list of arrays gets the rights of the old one.

**Test.** `interfaces/flat_save_opens_what_was_closed`.

**Cost.** A `getxattr` beside each `statx`, and one more open when the list of arrays changes. Not measured.
