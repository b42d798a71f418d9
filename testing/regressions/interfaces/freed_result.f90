! Saves a function's result of so many cells, and then a variable. Prints both statuses.
module fields
contains
  function heat(n)
    real(8), allocatable, target :: heat(:)
    allocate(heat(n), source=280d0)
  end function
end module

use fields
use sheaf
type(sheaf_job) :: job
type(sheaf_layout) :: layout
real(8), allocatable, target :: kept(:)
character(20) :: word
integer :: n, freed, alive, status
call get_command_argument(1, word)
read (word, *) n
call sheaf_join(job, status)
kept = heat(2)
call sheaf_save(job, "f", 1, layout, freed, lent=[sheaf_lend("s", kept), sheaf_lend("t", heat(n))])
kept = heat(n)
call sheaf_save(job, "f", 2, layout, alive, lent=[sheaf_lend("t", kept)])
print *, freed, alive
call sheaf_leave(job, status)
end
