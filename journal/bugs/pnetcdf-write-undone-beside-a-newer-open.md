# On a stored file, PnetCDF's writes in its two modes could swap places

**Showed.** A rank had a file open with PnetCDF, and then took part in a newer open of it. Through the older one it wrote a cell in collective mode and in independent mode. All calls succeeded, and the file had the earlier value.

**Found by.** A tester, who attacked [the fix of the close](pnetcdf-close-of-one-rank-commits-nothing.md). Before that fix the independent write always won, and after it the collective one.

**Cause.** PnetCDF's second handle shared the newest open, so its writes and those of the common handle waited in different buffers.

**Fix.** The second handle, which is known by its hints, shares the common handle's open.

**Test.** `paths/pnetcdf_write_beside_a_newer_open_is_undone`.

**Cost.** None.
