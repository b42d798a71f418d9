# Export followed a link that the kernel refuses

**Showed.** A stranger planted a link in a sticky directory. `cp` to it failed, and `sheaf export` overwrote the owner's file behind it.

**Found by.** The outside review.

**Cause.** Export took a failed `stat` for absence, and then resolved the link itself.

**Fix.** The kernel opens the old file, for writing. Export resolves the path only after that, and checks that it leads to the same file.

**Test.** `interfaces/export_follows_a_planted_link`.

**Cost.** Like `cp`, export now refuses to replace a file that its user may not write.
