#!/usr/bin/python3
"""Promise 7: one job's trouble does not fail another job's call.
A job reads a file with large attributes, and computes for twelve minutes. Meanwhile 300 other jobs get a long error and end
without leaving. If those attributes were in its record, it would be as large as theirs, and older. The job's next save must succeed."""
from idle_job import *

status = save_after_computing("member-0")
verdict(status == "OK", f"after {JOBS} jobs that did not leave, a live job's save gives {status}")
