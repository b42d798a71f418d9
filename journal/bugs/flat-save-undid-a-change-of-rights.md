# A flat save undid a change of rights

**Showed.** If `DIR/FILE` was made private while a flat save wrote its image, everybody could read it again afterwards.

**Found by.** A developer, as a twin of [a close's bug](paths-close-undid-a-change-of-rights.md).

**Cause.** The image took its rights when it was made.

**Fix.** If `DIR/FILE` is private when the image is sealed, and its rights have changed, a copy is sealed instead. A `chmod` of the image would not stop those who have it open, and might hit a file that a colleague has swapped in.

**Test.** `folder/flat_save_undoes_a_change_of_rights`.

**Cost.** Two more opens of `DIR/FILE` for each flat save, and one copy of the image after such a change. Not measured.

## What remains

A change between the seal and the rename is still undone: `folder/flat_commit_undoes_a_change_of_rights`. So is one to the list of arrays during a save, and one that opens a private file to everybody.
A fix was not tried. It belongs in the publishing of a staged image, which any other user's job may have to finish, and only the image's owner can change its rights.
