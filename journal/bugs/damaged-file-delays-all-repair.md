# One file that is beyond repair delays the repair of all others

**Showed.** After a server's death, a sound file was repaired after 63 s on 6 servers and 86 s on 20, against 33 s.

**Found by.** A tester, which was a language model.

**Cause.** A repair that mends nothing while a server is down counts as stuck. Maintenance was handed over after 10 s, two or three times, and each new owner counted the 30 s anew.

**Fix.** Maintenance is not handed over while it still waits for a server that is down.

**Test.** `servers/damaged_file_delays_the_repair_of_all_others`.

**Cost.** A maintenance server that is itself cut off may step aside after 30 s, and not 10.
