# An export undid a change of rights

**Showed.** A file that was made private while `sheaf export` wrote its replacement was readable again afterwards.

**Found by.** A developer, as a twin of [a close's bug](paths-close-undid-a-change-of-rights.md).

**Cause.** The rights were copied once, before the first byte.

**Fix.** If the old file has changed, they are copied again once the export has synced its bytes and has its turn. A change in the moment between that and the rename is still missed.

**Test.** `folder/export_undoes_a_change_of_rights`.

**Attacked.** The first version held the old file open. So it took the rights of one that had been moved away, and kept the room of one that had been removed. It now looks at the name again:
`folder/export_takes_the_rights_of_a_file_moved_away`, `folder/export_holds_the_room_of_a_removed_file`.

**Cost.** None.
