# A thousand open stored files aborted MPICH

**Showed.** About the 1,020th open ended the job with "Too many communicators".

**Found by.** The outside review.

**Cause.** A stored file takes two of MPICH's 2,048 communicators, and running out of them is fatal by default.

**Fix.** An open first makes sure, with errors returned, that each rank can get eight more. If not, it fails on all ranks and says why.
The limit of about 1,000 open files stays. Ranks whose free communicators all have different numbers could still abort.

**Test.** `stored/a_thousand_open_files_abort_mpich`, in `testing/regressions`.

**Cost.** One reduction in each open and, under MPICH, eight local copies of a communicator. Not measured.
