# The simulator let a save neither wait nor be refused

**Found by.** The simulator: seed 2577 of `segments`.

**Showed.** "A call took 39 s, 7 s too long". The folder failed for 18.8 s, answered for 1.4 s while the save paused between tries, and failed for 19 s more.

**Cause.** The check was wrong. It allows a refusal only after 20 s of errors without a break, and gave any other call 30 s, which has room for one such spell.
The promises set no such limit: progress needs the file system to answer.

**Fix.** Errors beyond the first 20 s add their time to the 30 s, up to the 60 s of a refusal. With one spell the limit is what it was, and no more refusals are allowed.

**Test.** The scenario `failing-twice`.

**Cost.** None.

**Left as it is.** An aggregator rests for up to 2 s between tries, so a save can miss a break of 1 to 2 s altogether. If the same step then goes on failing, the save is refused
after 25 s. The promises allow that of a folder that keeps failing, but the simulator does not, since it counts any break of over 1 s. No seed of `make test` meets this.
