# A lost description or manifest blocked every rewrite through MPI-IO

**Showed.** The newest checkpoint lost one of the two. An open that went on to empty the file was refused.

**Found by.** Reading, while fixing [its twin](purged-file-blocks-a-rewrite.md).

**Cause.** A draft began from both, and setting its size to 0 read the old manifest.

**Fix.** An open that may create the file begins with a revision whose manifest is missing. Emptying the file does not read that. All else that needs it gets `SHEAF_CORRUPT`.
Without the description the size is lost too, so `MPI_File_get_size` fails until the file is emptied. A program that asks for it first must still remove the file or go back,
since any answer would be a guess. [HDF5](hdf5-and-a-lost-description.md) need not.

**Test.** `stored/lost_description_blocks_every_rewrite`, and a case in `core/src/draft.rs`.

**Cost.** Such an open, if it only updates the file, learns of the damage later.
