# Added servers turn a doubt into a backup

**Shows.** Two pairs of six servers are down in turns, and three servers are added before the second pair is back. Servers then set their objects aside,
although no disk was lost. That costs space until `aside.*` is removed, and loses nothing.

**Found by.** A tester.

**Cause.** The witnesses of an old change are counted in today's list of servers. Nine need five, and the change was durable on four of six.
A restart used to hide this, since it [ended the doubt](restored-servers-deleted-their-backup.md).

**Open.** No fix has been tried. The catalog does not record which list each change had. Accepting the list in the server's own old copy would let too few witnesses
vouch for the changes that came after the cluster grew, and so could delete a backup in order to save space.

**Test.** `servers/added_servers_turn_a_doubt_into_a_backup`, expected to fail.
