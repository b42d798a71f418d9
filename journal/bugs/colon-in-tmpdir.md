# A colon in TMPDIR failed every open of a stored file

**Showed.** Under MPICH the open failed, and Sheaf gave no reason.

**Found by.** A tester of the clients.

**Cause.** `open_stand_in` in `bindings/mpiio/shim/errors.c` gives the path to ROMIO, which takes what precedes a colon for the name of a driver.

**Fix.** Such a folder is passed over, like one that the node lacks.

**Test.** `stored/colon_in_tmpdir_fails_every_open`.
