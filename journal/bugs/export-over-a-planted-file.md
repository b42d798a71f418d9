# Root's export gave a checkpoint to a stranger

**Showed.** A stranger made an empty file in a sticky directory. Root exported to that name, and the stranger owned the result.

**Cause.** An export passes on the owner of what it replaces. It opens that without `O_CREAT`, so `fs.protected_regular` does not apply.

**Fix.** Export applies that rule itself, whatever the setting.

**Test.** `interfaces/export_hands_a_checkpoint_to_a_stranger`.

**Cost.** In a sticky directory, root cannot export over another user's file, unless that user owns the directory.

**Found by.** A tester of the commands, by reading.
