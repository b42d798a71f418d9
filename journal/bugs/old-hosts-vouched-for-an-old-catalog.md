# Old hosts vouched for an old catalog, which overruled the real servers

**Showed.** The catalog was put back from before a move, or recovered from the old hosts, which booted first. All real servers then dropped three saves, `sheaf recover` found
nothing lacking, and a restart got checkpoint 1 with success.

**Found by.** A tester who looked for twins of the operator's bugs.

**Cause.** The old hosts began a later generation, and each real server yielded to that by itself.

**Fix.** Such a catalog does not have the real servers as holders, so they need a vote before they follow it. Each ballot says where the voter's copy is. If a quorum has changes that
the catalog lacks, and the operator has not given them up, they mark it as outdated. Asking the others only at the moment of yielding would not do: servers boot one by one, and each would find no quorum.
A catalog that knows of the move is not verified by replaced hosts at all.

**Test.** `servers/old_hosts_vouch_for_an_old_catalog` and `servers/old_hosts_recover_a_lost_catalog`.

**Cost.** If a cluster was restored on other hosts of the same names on purpose, and a quorum of the newer originals boots, they stop its catalog too. The two cases are the same to Sheaf. The message names one of the hosts.
