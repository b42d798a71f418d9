# A path with a prefix in capitals was not protected

**Showed.** A job wrote `UFS:/run/rst`, which `SHEAF_PATHS` covered, and was killed. The file was torn, and there had been no notice.

**Found by.** The outside review.

**Cause.** ROMIO takes its prefixes in capitals too. The layer did not, and so matched the wrong path.

**Fix.** It takes both spellings, and passes on the one that it was given.

**Test.** `paths/capital_prefix_is_not_protected`.

**Cost.** None.
