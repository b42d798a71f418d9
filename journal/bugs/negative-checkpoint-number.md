# A negative checkpoint number was committed, and stopped all later saves

**Showed.** A Fortran model saved 10, 20, -2, -1 and 30. The negative ones committed as 2^64 - n and expired 10 and 20, and 30 got `SHEAF_CONFLICT`.

**Found by.** A tester of the clients.

**Cause.** Fortran passes a signed number, C converts one silently, and only 0 was refused.

**Fix.** A new number is at most 2^63 - 1, in the one check that every language and `sheaf import` pass (`CallArguments::check`).
A check in the Fortran module lost, since it would miss C.

Its twin was a load of -1, which gave `SHEAF_NOT_COMMITTED`, on which a model starts cold. That is `SHEAF_INVALID` now.
A load still looks first, so a checkpoint that was stored under such a number opens.

**Test.** `interfaces/negative_checkpoint_number_stops_all_later_saves`, and `checkpoints.rs`.

**Cost.** Half of the numbers.
