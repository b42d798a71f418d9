#!/usr/bin/python3
"""Row 70. As fortran_saves_a_functions_freed_result. The module sees that a lent variable has been freed only if its memory is unmapped, or
is handed out again for up to 128 KiB. An allocator may keep a block aside, or join it to another."""
from compilers import HEAPS, accepted_results
from kit import verdict

wrong = accepted_results(HEAPS, [100, 300, 5000, 17000, 100_000])
verdict(not wrong, "; ".join(wrong) or "every freed result is refused")
