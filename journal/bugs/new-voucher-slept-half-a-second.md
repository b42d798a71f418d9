# A close beside a new open waited half a second

**Showed.** Two threads that open, write and close one file 120 times took 75 s, and on a loaded machine over the 100 s that their script allows.

**Found by.** A developer.

**Cause.** A [voucher](failed-close-committed-from-outside.md) slept for its longest pause before it first looked for a question.

**Fix.** Its pauses begin short and grow, as they already did after a question.

**Test.** `stored/open_beside_another_threads_close_fails`, with its limit of 100 s. Without the fix it fails only under load.

**Cost.** An open for writing in a folder lists one directory about nine more times in its first second, and a third more often after that. Not measured.
