# Half a save of h5py left no whole version of a path

**Showed.** After an exception had closed half a save, the previous version went with a good end, or with the next job's open.

**Found by.** A tester, which was a language model.

**Cause.** A replaced version was removed before anything had replaced its successor.

**Fix.** It goes at the next commit. It outlasts a good end if a library made the close, or the close was short. An error exit after such a close puts the file in doubt.

**Test.** `paths/half_save_of_h5py_leaves_no_whole_version` and `stored/h5py_close_after_an_exception_loses_the_previous_version`.

**Cost.** Such a path takes twice its room between jobs, and three times during a save, until a write needs that.
