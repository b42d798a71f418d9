# A stranger's turn replaced a flat file in a directory that he could not write

**Showed.** The owner kept `own/sea` in a sticky folder. A stranger planted a turn in `.sheaf`, named after the save of its newest checkpoint. The owner's restart put the stranger's image in the file's place.

**Cause.** A turn's owner was only asked for if the file's own directory was sticky.

**Fix.** A turn that is found is finished only if it belongs to the owner of its checkpoint's directory, to the folder's owner or to root.

**Test.** `planted_turn_replaces_owners_checkpoint`.

**Cost.** Two more looks when a job finishes another's commit.

**Found by.** A review of the fix of [a user's flat file](flat-users-file.md).
