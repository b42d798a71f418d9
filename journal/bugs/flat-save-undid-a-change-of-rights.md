# A flat save undid a change of rights

**Showed.** If `DIR/FILE` was made private while a flat save wrote its image, everybody could read it again afterwards.

**Found by.** A developer, as a twin of [a close's bug](paths-close-undid-a-change-of-rights.md).

**Cause.** The image took its rights when it was made.

**Fix.** If `DIR/FILE` is private when the image is sealed, and its rights have changed, a copy is sealed instead. A `chmod` of the image would not stop those who have it open, and might hit a file that a colleague has swapped in.

**Test.** `folder/flat_save_undoes_a_change_of_rights`.

**Cost.** Two more opens of `DIR/FILE` for each flat save, and one copy of the image after such a change. Not measured.

A change after the seal was still undone, until [the rights were taken at the rename](../flat-rights.md).
