#!/usr/bin/python3
"""Promises 1 and 70. A model saves and loads two components of its cells in add_fields: through one work array, through a local
allocatable, or through a procedure of its own, for which the compiler copies. Its cells must come back, with any allocator."""

from compilers import HEAPS, wrong_restarts
from kit import verdict

wrong = wrong_restarts("gfortran", HEAPS)
verdict(not wrong, f"wrong cells, a refusal or a crash: {'; '.join(wrong) or 'none'}")
