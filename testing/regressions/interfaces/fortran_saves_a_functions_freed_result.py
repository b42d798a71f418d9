#!/usr/bin/python3
"""Row 70. gfortran lets a model lend the allocatable result of a function, and frees that before the save begins. The save succeeded with
whatever the allocator had left there. It must be refused, and a variable must not be. glibc never joins blocks of these sizes to others."""
from compilers import accepted_results
from kit import verdict

wrong = accepted_results(["glibc"], [1, 12, 5_000_000])
verdict(not wrong, "; ".join(wrong) or "every freed result is refused")
