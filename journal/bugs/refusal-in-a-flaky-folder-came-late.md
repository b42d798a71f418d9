# A refusal in a folder that fails now and then came late

**Showed.** Seeds 731000533 and 731001405 of `flat` on 0.3.0 were refused after 66 and 61 s, of 60.

**Found by.** The simulator.

**Cause.** Recording the refusal takes a dozen calls, which were retried as a whole, twice a second. With a quarter of all calls failing, one try in 20 to 50 got through.

**Fix.** The coordinator tries again after 50 ms at most. Ranks that have given up keep the longer pause, since there may be thousands.

**Test.** The scenario `flat`.

**Cost.** Up to 20 tries a second by one process, while the folder fails.
