# A long name in an imported file overran a buffer on the stack

**Showed.** An attribute's name of 300 bytes crashed the import, which called the file damaged.

**Found by.** A tester, which was a language model.

**Cause.** The library copies a name whole, and the buffer had the 257 bytes that its header promises.

**Fix.** HDF5 lists all names first. A dataset's or group's name of over 255 bytes is refused before the library opens the file. The buffer is as long as the longest name of an attribute, and 64 KiB at least. The size of a cell is checked against the type that HDF5 will store.

**Test.** `interfaces/import_crashes_on_a_long_name`.

**Cost.** None.
