# A restart by root with umask 077 stopped the owner's flat saves

**Showed.** Root only read the file, which wrote `FILE.sheaf.json` with mode 600. Every save of the owner's then gave `SHEAF_DENIED`.

**Found by.** A tester of the commands, as several users.

**Cause.** A save failed if it could not read the list that it was about to replace.

**Fix.** It replaces that list like any other. The new one is the saver's, and as private.

**Test.** `interfaces/roots_restart_closes_the_list_of_arrays`.

**Cost.** A restart reads the list once more.
