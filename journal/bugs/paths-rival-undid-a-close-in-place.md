# On ordinary paths, a rival's copy undid a close in place

**Showed.** A job's second handle wrote in place and closed with success, while another job was copying the file. That copy then took the file's name, without those bytes.

**Found by.** The outside review.

**Cause.** A commit stops its rivals before it checks the file. A close in place only checked.

**Fix.** It now takes the same steps: it checks, removes the rivals' `.copy` and `.next`, checks again, and clears their drafts.

**Test.** `paths/rival_undoes_a_close_in_place`.

**Cost.** Each close in place lists one small directory. Not measured.
