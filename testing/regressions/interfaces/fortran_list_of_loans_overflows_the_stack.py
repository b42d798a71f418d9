#!/usr/bin/python3
"""Row 26. With -Ofast, gfortran keeps a list of sheaf_lend on the stack. Each took 2.7 kB, so a model with 4,000 tiles crashed."""
from compilers import build
from kit import SCRATCH, Folder, attempt, verdict

(SCRATCH / "model.f90").write_text("""
use sheaf
integer, parameter :: TILES = 4000
real, allocatable, target :: t(:, :)
type(sheaf_job) :: job
type(sheaf_layout) :: layout
integer :: status, i, n
n = TILES + command_argument_count()
allocate(t(2, n), source=1.0)
call sheaf_join(job, status)
call save()
print "(i0)", status
call sheaf_leave(job, status)
contains
  subroutine save()
    call sheaf_save(job, "f", 1, layout, status, lent=[(sheaf_lend("t", t(:, i), [2 * n], [2 * i - 1], dimensions=["x"]), i = 1, TILES)])
  end subroutine
end
""")
model = build("gfortran", SCRATCH / "model.f90", "-Ofast", "-ffree-line-length-none")
done = attempt("prlimit", f"--stack={8 << 20}", model, **Folder().env)
verdict((done.returncode, done.stdout.strip()) == (0, "0"), f"the model ends with {done.returncode}, and prints {done.stdout.strip()}")
