#!/usr/bin/python3
"""Promise 87. A shell has SHEAF_RANK=0 and SHEAF_SIZE=1 left from a serial run, and starts two ranks with `mpiexec`.
They must be one job, or be refused. With CONTROL=1 it has neither variable."""
import os

from restarting import MODEL, answers
from kit import INVALID, MPIEXEC, Folder, attempt, require, verdict

left_over = {} if os.environ.get("CONTROL") else {"SHEAF_RANK": "0", "SHEAF_SIZE": "1"}
ranks = answers(attempt(*MPIEXEC["mpich"], "-n", 2, MODEL, "f", **Folder().env | left_over).stdout)
require(len(ranks) == 2, f"the ranks answered {ranks}")
is_right = all(rank.size == 2 or rank.status == INVALID for rank in ranks)
verdict(is_right, f"the two processes are in jobs of the sizes {[rank.size for rank in ranks]}")
