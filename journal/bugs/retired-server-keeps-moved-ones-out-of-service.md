# A retired server keeps moved ones out of service (open)

**Found by.** A tester of the core.

**Showed.** All servers in service were moved with their folders, as the guide says, while a retired one still ran. None got its number, and no save
worked until the retired one was stopped. There was no fault. A new server that is still listed as retired is in the same position.

**Promise.** Row 160.

**Cause.** The one that was [guessed from the simulator](servers-wait-for-one-that-has-no-vote.md). `count_votes` in `core/src/numbers/vote.rs` passes over
the retired server's ballot, so the vote is only `GrantedIfAlone`. But that server has taken up maintenance, so `is_nobody_in_service` never holds.

**Test.** `servers/retired_server_keeps_moved_ones_out_of_service`.
