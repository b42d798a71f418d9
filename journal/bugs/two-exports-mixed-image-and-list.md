# Two exports to one name left one's image beside the other's list

**Showed.** Both succeeded, and `sheaf import` then took plain bytes for arrays, or dropped the arrays.

**Cause.** An export makes up to three renames, and those of two could interleave.

**Fix.** They take turns, as changes in a folder do. Each file passes through the holder's own directory, so no rename of an overtaken export can land, and it fails.
If a stranger holds the turn's name in a sticky directory, the export does without it.

**Test.** `interfaces/two_exports_mix_image_and_list` stops one export before each of its renames.

**Cost.** Two directories for a moment, not measured. After an export was killed in its turn, the next waits 5 s.

**Found by.** A tester of the commands, by reading.
