# A second cluster's purge removed what a real server had set aside

**Showed.** The second cluster's file still had one real server's address, and `sheaf purge --yes` purged that one too.

**Found by.** A tester who looked for twins of the operator's bugs.

**Cause.** The request named no state of the catalog, as a deletion does.

**Fix.** It names the caller's position, and the server looks for that in its own catalog. Its copy would not do: a full disk cannot follow, and a purge is what makes room.

**Test.** `servers/purge_of_a_second_cluster_empties_a_real_server`.

**Cost.** A server that cannot reach the catalog is not purged.
