#!/usr/bin/python3
"""Rows 64 and 70. A model passes `t(0:*)` to its one routine for fields of any rank, which only loads. gfortran describes that just as
it does an idle rank's `t(0:-1)`, so the load succeeds and fills nothing. A save of it is refused."""
from compilers import build
from kit import INVALID, OK, SCRATCH, Folder, require, run, verdict

(SCRATCH / "model.f90").write_text("""
module io
  use sheaf
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  integer :: saved, loaded, status, step = 1
contains
  subroutine load(field)
    real, target :: field(..)
    call sheaf_load(job, "f", step, layout, loaded, lent=[sheaf_lend("t", field, [10], [1])])
  end subroutine

  subroutine restart(t)
    real :: t(0:*)
    call load(t)
  end subroutine
end module

use io
real, target :: t(10) = 280
call sheaf_join(job, status)
call sheaf_save(job, "f", step, layout, saved, lent=[sheaf_lend("t", t)])
t = 0
call restart(t)
print *, saved, loaded, count(t == 280)
call sheaf_leave(job, status)
end
""")
saved, loaded, filled = map(int, run(build("gfortran", SCRATCH / "model.f90"), **Folder().env).split())
require(saved == OK, f"the save gave {saved}")
verdict(loaded == INVALID or filled == 10, f"the load gives status {loaded}, and fills {filled} of 10 cells")
