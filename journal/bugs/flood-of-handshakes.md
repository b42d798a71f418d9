# A flood of first handshake messages made saves fail

**Showed.** Another user held 5,000 connections to each port, and sent the first message of a handshake on each. Saves failed with `SHEAF_UNAVAILABLE` after 30 s.

**Found by.** The fix of [silent connections](idle-connections.md), which left it.

**Cause.** TLS shows the key only in a caller's last message. Until then each stranger got the half second of an honest caller, in one of 512 places.

**Fix.** A caller's first message now has a pass, which is a hash of the authority's certificate (`net/os/pass.rs`). While all places are taken, a first message without it makes way at once.
In a crowd it is refused before any signature, since signing for 5,000 kept honest callers in the kernel's queue for seconds. Otherwise it is still answered, so a wrong version is reported as before.

Whoever watches the wire can copy a pass, and so get the old grace. A flood that fills the network or the processors is still a job for a firewall.

**Test.** `interfaces/flood_of_first_handshake_messages_fails_a_save`.

**Cost.** 17 bytes in a handshake, and a copy of the TLS settings for each accepted connection.
