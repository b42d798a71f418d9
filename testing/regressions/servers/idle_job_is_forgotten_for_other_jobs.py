#!/usr/bin/python3
"""Promise 7: one job's trouble does not fail another job's call.
A job loads a small file, and computes for twelve minutes. Meanwhile 300 other jobs get a long error and end without
leaving, which is half of what the catalog takes. The job's next save must succeed."""
from idle_job import *

status = save_after_computing("member-1")
verdict(status == "OK", f"after {JOBS} jobs that did not leave, a live job's save gives {status}")
