# A lack of descriptors was blamed on the network

**Shows.** A restart on 64 nodes with a limit of 160 descriptors failed with "node n23 has not heard from the root". Only rank 0's log had the cause.

**Found by.** A tester, which was a language model.

**Cause.** To its peers, a root that cannot take a connection looks like a cut link, and the call reported whichever error came last.

**Fix.** `Servers::explain`, through which every failed call passes, adds the advice on `ulimit -n` to any `UNAVAILABLE` if its process has lacked descriptors in the last 30 s.

**Test.** `folder/restart_without_descriptors_blames_the_network`.

**Left.** A join or a call that ends in `PEER_LOST` for the same cause still does not name it, so the script stays listed for that status. Nothing is added if only another node than rank 0's has lacked them.
