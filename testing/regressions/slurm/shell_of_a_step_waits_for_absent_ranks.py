#!/usr/bin/python3
"""Promise 110. A program that is typed into `srun -n 4 --pty bash` has the numbers of task 0 of 4, and no other rank will come.
It must be refused at once, and what the message advises must work. So must a program that is itself the command of such a step."""
import re

from rig import store
from kit import INVALID, NOT_COMMITTED, attempt
from restarting import MODEL, check, conclude


def joined(command):
    """The (status, size) of the ranks whose output reaches the terminal."""
    srun = f"srun --quiet -N1 -n4 --pty {command}"
    printed = attempt("script", "--quiet", "--command", srun, "/dev/null", **store(SHEAF_LATENESS="25").env).stdout
    return {(int(status), int(size)) for status, size in re.findall(r"(\d+) \d+ (\d+) ", printed)}


def typed(line):
    return joined(f"bash -c 'test -t 0 && {line}; true'")


check("a plain program", typed(f"{MODEL} f"), {(INVALID, 0)})
check("with SHEAF_SIZE=1", typed(f"SHEAF_SIZE=1 {MODEL} f"), {(NOT_COMMITTED, 1)})
check("srun --overlap", typed(f'srun --overlap sh -c "{MODEL} f; true"'), {(NOT_COMMITTED, 4)})
check("the step's own command", joined(f"{MODEL} f"), {(NOT_COMMITTED, 4)})
check("a script that all tasks run", joined(f"bash -c 'SHEAF_SIZE=4 {MODEL} f; true'"), {(NOT_COMMITTED, 4)})
conclude()
