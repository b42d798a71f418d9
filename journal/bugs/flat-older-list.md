# A flat image was published beside the older list of arrays

**Showed.** A job died between its commit and its renames, and a purge took its staged lists and its description. The next job put the new image beside the old list.

**Found by.** The outside review.

**Cause.** The list was kept unless the description contradicted it.

**Fix.** It is kept only if the description, or a staged copy of the list, shows that it is right.

**Test.** `flat_image_beside_older_list_of_arrays`.

**Cost.** One more small file, not synced, in a flat save that has named arrays.
