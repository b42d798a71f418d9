# Sheaf's arithmetic killed a model that traps floating-point errors

**Showed.** SIGFPE in a save with a fill value that does not fit its array. And after 2,458 compressed saves, in a model that traps underflow.

**Found by.** A tester of the clients.

**Cause.** Calls ran with the model's traps, and the library's threads inherited them.

**Fix.** `net/src/float_traps.rs` masks them: for good as a thread of the library starts, and around each call on the caller's thread, whose traps and flags are then put back.
Guarding each sum lost, having failed twice.

**Test.** `interfaces/fill_value_trips_the_models_traps`, `interfaces/compression_underflows_and_kills_the_model`.

**Cost.** Saving and restoring the floating-point state, twice in a call.
