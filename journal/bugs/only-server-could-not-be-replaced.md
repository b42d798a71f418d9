# A cluster's only server could not be replaced at another address

**Showed.** The empty replacement waited for a vote for ever, and confirmed no change of the catalog. One server is too few for a save, so this only kept such a cluster from growing.

**Found by.** Not recorded. It was on a list of open leads.

**Cause.** A newcomer only adds to a vote that others have begun, and here there are no others.

**Fix.** With no other server in the list, it gets the number once nobody else works with the catalog, as an empty server at the old address does.

**Test.** `servers/only_server_cannot_be_replaced_elsewhere`.

**Cost.** None.
