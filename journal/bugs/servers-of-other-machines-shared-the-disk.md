# A server took all others for sharers of its disk

**Showed.** On 39 machines, a save stood idle for 56 s beside a lost server, and began no early rebuild. The servers had reported a twentieth of their room.

**Found by.** A developer, in a run on machines.

**Cause.** A server counted each folder in the cluster file that would lie on its file system if it were made there. `sheaf init` gives all hosts the same parent folder, so that was all of them. Its room was divided by that count. It also wrote one stripe at a time once it had less than 32 MiB free for each, which is 8 GB among 240 servers.

**Fix.** Only servers on its own host count, and those whose folders are there.

**Test.** `servers_of_other_machines_share_nothing_unless_their_folders_are_here`.

**Cost.** Servers that share a disk under several host names undercount each other until their folders exist.
