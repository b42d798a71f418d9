# A server that restarts twice in a save forgets parts that it has confirmed

**Showed.** One server was killed during a save, came back, and was restarted again a second later. The save succeeded. Within a second that server
answered "no such object" for parts that it had just confirmed, although their files were on its disk. With two such servers, `resume` passed over the
checkpoint with no disk lost.

**Found by.** A tester, which was a language model.

**Cause.** The first boot left `X.open` with no answered write, and the second renamed it to a leftover. The writer sent later stripes to a new `X.open`,
which the third boot resumed and sealed. At the attempt's end `discard_resumed` took the leftover for proof that X was unsealed, and forgot X.
It also removed a rank's leftovers without asking whether a draft named them.

**Fix.** `discard_resumed` is gone. An attempt's end only turns its resumed objects into leftovers if they are still open. One loop removes all leftovers,
and spares those of drafts. It forgets an object only when it has removed that object's own file.

**Test.** `servers/server_that_restarts_twice_forgets_what_it_has_confirmed`, and `a_sealed_object_outlives_a_leftover_of_its_name` in `crates/server`.

**Cost.** None.

**The simulator** missed it, since its kills never fell between an object's first write and the answer. The scenario `crash-loops` does that, and catches the bug when it is put back as `ForgetsBesideLeftover`.
