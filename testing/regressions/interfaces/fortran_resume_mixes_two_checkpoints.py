#!/usr/bin/python3
"""docs/resuming.md. Only the lent array of the newest checkpoint is damaged. The field that add_fields copies must then come from the
earlier checkpoint too, and the model must never have been handed the damaged one's."""

from compilers import build
from kit import OK, SCRATCH, Folder, run, verdict

SOURCE = """
module copied
  use sheaf
  integer :: day = 0, runs = 0
contains
  subroutine add_fields(layout)
    type(sheaf_layout), intent(inout) :: layout
    integer, target :: work
    runs = runs + 1
    work = day
    call layout%add("day", work)
    day = work
  end subroutine
end module

use copied
type(sheaf_job) :: job
type(sheaf_layout) :: layout
integer, allocatable, target :: sea(:)
integer :: status, resumed
allocate(sea(4000000), source=0)
call sheaf_join(job, status)
call sheaf_resume(job, "f", resumed, layout, status, add_fields, [sheaf_lend("sea", sea)])
print *, status, resumed, day, minval(sea), maxval(sea), runs
day = day + 1
sea = day
call sheaf_save(job, "f", day, layout, status, add_fields, [sheaf_lend("sea", sea)])
if (status /= SHEAF_OK) error stop sheaf_last_error()
call sheaf_leave(job, status)
end
"""
(SCRATCH / "model.f90").write_text(SOURCE)
model, folder = build("gfortran", SCRATCH / "model.f90"), Folder()
for _ in range(2):
    run(model, **folder.env)
for path in (folder.dir / "f.sheaf/2").rglob("*"):
    if path.is_file() and path.stat().st_size > 1 << 20:
        with path.open("r+b") as segment:
            segment.seek(path.stat().st_size * 3 // 4)
            segment.write(b"rot")
*found, runs = map(int, run(model, **folder.env).split())
verdict(found == [OK, 1, 1, 1, 1] and runs == 3, f"(status, checkpoint, day, least and greatest cell) is {found}, after {runs} runs")
