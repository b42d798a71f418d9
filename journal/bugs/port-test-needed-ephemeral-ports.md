# A test of `node_ports` failed on a busy machine

**Showed.** `listening_anywhere_keeps_to_the_clusters_network_and_ports` failed once, beside 29,000 sockets in `TIME_WAIT`. With four in five of the kernel's ports in that state, it failed at once.

**Found by.** A tester.

**Cause.** The test, and not Sheaf. It asked for 20 free ports among 51 of those that the kernel hands out to every connection.

**Fix.** It takes its 51 ports from below that range. One of them is still taken, and it asserts all that it did.

**Cost.** None.
