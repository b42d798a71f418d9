# `sheaf rm` removed a flat file's export

**Showed.** In the folder, `sheaf export ocean ocean` and `sheaf rm ocean` left nothing to import again.

**Found by.** A tester of the operator's commands.

**Cause.** The copy had the path of the flat file and the bytes of a kept checkpoint, and so counted as Sheaf's own.

**Fix.** An export refuses that path, however it is spelled.

**Test.** `folder/rm_removes_the_export`.

**Cost.** An export cannot put a flat file back. A restart does.
