# A job ended on an error without its reason

**Showed.** Under `MPI_ERRORS_ARE_FATAL`, or if the program called `MPI_Abort`, a failed collective call sometimes left no line of Sheaf's.

**Found by.** A review of a change that never landed.

**Cause.** One rank knows the reason, and prints it after all have agreed on the error. Another could end the job first.

**Fix.** A rank whose last error has no reason waits before it ends the job, until 3 s after that error. The rank that knows does not wait, so as a rule no time is lost.
A barrier after the message would be exact, but the place that prints does not know which ranks share the error.

**Test.** `stored/fatal_handler_ends_the_job_before_the_reason`.

**Cost.** Up to 3 s before an abort that the explaining rank does not make too.

## The launcher dropped the reason

**Showed.** That test failed once on a loaded machine: the job ended by `MPI_Abort`, with no line of Sheaf's.

**Found by.** CI.

**Cause.** The rank had printed the line. MPICH's launcher exits as soon as it hears of an abort. If its proxy gets no processor in between, it finds both the line and the abort waiting, and passes the abort on first.

**Fix.** Before `MPI_Abort` or a fatal handler, a rank waits until the pipes of its standard output and error are empty. That also keeps what the program has printed itself.

**Test.** `stored/slow_launcher_drops_the_reason_for_an_abort`, which stops the proxy at that moment.

**Cost.** An abort comes 5 s later if nobody reads the rank's output.
