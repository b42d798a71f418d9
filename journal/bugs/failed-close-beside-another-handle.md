# Half of a failed close was committed if another handle stayed open

**Showed.** A job had two handles on a stored file. The close of one failed, after a sync half way. The job opened the file again on other ranks, appended
and closed. That succeeded, and the checkpoint had the synced half of the failed version. It took no race.

**Found by.** A review of the fix of [its twin](failed-close-stays-in-its-draft.md).

**Cause.** Only the close of an open's last handle ended the draft. Any other noted the loss in its own processes, where an open on other ranks did not look.

**Fix.** A close that fails to commit ends the draft, whichever handle it is. If the store cannot be told, its ranks [remember that](failed-close-stays-in-its-draft.md).

**Test.** `stored/failed_close_of_one_handle_is_committed_by_another`, in `testing/regressions`.

**Cost.** The job's other opens of the file now fail after such a close, as they did after that of a last handle. The failed close asks the store once more.
