# Waits for many writes take cubic time

**Showed.** Ending 4,000 nonblocking collective writes to an ordinary path with `MPI_Waitany` took 9 s, and 0.1 s without the layer.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** Each such write is on the list of refusals, and in each wait or test `claim_refusals` compares that whole list with the call's whole array.

**Fix.** The search begins where the handle was last found.

**Test.** `paths/waits_for_many_writes_take_cubic_time`.
