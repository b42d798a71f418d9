# The journal

Each file records one design decision: the problem, the options with their measurements, the choice, and our wrong guesses.
Raw results are in [results/](results/), and each bug has a short entry in [bugs/](bugs/). An entry describes the code as it was then, and a later one may replace it.
Some entries name commits that were later squashed into 00147736, and so are not in the history.
The authors, testers, readers and reviewers that the entries mention were all language models.
[The architecture](../docs/architecture.md) describes the code as it is now.

Older entries use words that the code has since dropped:

| then | now |
| --- | --- |
| secure | make durable |
| mend | rebuild from parity |
| the keeper | maintenance |
| fold, plot | compact, and the range that is compacted |
| flaw | a bug that a test injects |
| the contract | [the promises](../docs/promises.md), and the workloads in [benchmarking.md](../docs/benchmarking.md) |

## Moving bytes

| entry | decision |
| --- | --- |
| [domains](domains.md) | The file is cut into cells of equal work, which are granted to aggregators a few at a time |
| [exchange](exchange.md) | An aggregator pulls piece lists and bytes when it has room for them, and there are no rounds |
| [gathering](gathering.md) | A large save stores each node's bytes together, and finds overlaps by fingerprints |
| [fingerprints](fingerprints.md) | A keyed product modulo a prime, so that no crafted list of pieces can pass for another |
| [aggregator-placement](aggregator-placement.md) | Separate aggregators are best run on the compute nodes |
| [aggregators-in-the-job](aggregators-in-the-job.md) | By default each node's leader hosts the aggregator, so a compute node needs no daemon |
| [inside-a-node](inside-a-node.md) | A rank copies its own bytes, since `process_vm_readv` could touch a buffer after its call |
| [shared-windows](shared-windows.md) | Ranks copy straight into a window in shared memory, which saves a copy |
| [strands](strands.md) | Waiting ranks write and read their own bytes |
| [layouts](layouts.md) | Boxes and maps stay repeats of shared patterns, in file order, from the call to the index |
| [one-pipeline](one-pipeline.md) | One loop for saves, one for restarts, and one plan of memory |
| [leader-on-all-cores](leader-on-all-cores.md) | Beyond 1,024 strands a leader's threads run on the waiting ranks' cores |
| [processor-time](processor-time.md) | Bulk is sealed beside TLS, a reader sleeps through a slow stripe, and where the rest of a GB's time goes |
| [wire](wire.md) | A strand sends a group a stripe at a time, and a reader is woken once a stripe |
| [compression](compression.md) | A window is encoded in place, while storage is the limit and cores are idle |
| [many-small-variables](many-small-variables.md) | Short strands, digests of lists and cheaper expiry make a small save four times as fast |
| [scattering](scattering.md) | A restart on another grid reads each segment once, and scatters it |
| [restart-rounds](restart-rounds.md) | The rounds of a scattered restart overlap, and separate aggregators serve all nodes throughout |
| [one-restart](one-restart.md) | A restart reads each byte on the node that wants most of it, in tasks that get smaller |
| [sheets](sheets.md) | A node that wants nearly all of a range reads it as it lies, and merges no lists |
| [few-nodes](few-nodes.md) | A large restart among a few nodes is scattered too, and the others copy less |
| [past-the-cache](past-the-cache.md) | Each thread times its copies, and bypasses the cache only if that is faster |
| [deputies](deputies.md) | The root gives its tasks through a deputy for each group of nodes |
| [one-checksum](one-checksum.md) | A server sums each byte once |
| [tiny-pieces](tiny-pieces.md) | Piece lists are compact, and one that is repeated is not sent again |
| [restart](restart.md) | What made restarts slow, and what one costs with a server gone |
| [transport](transport.md) | Requests travel under TLS, and checkpoint bytes beside them with a checksum |
| [footprint](footprint.md) | The library's memory is counted as proportional set sizes, so shared code counts once |
| [no-memory](no-memory.md) | What is large may fail, and must leave room for what is small |

## Storing them

| entry | decision |
| --- | --- |
| [redundancy](redundancy.md) | Writers add parity and choose servers, and the coordinator has them synced. Repair is the same code |
| [parity-width](parity-width.md) | Groups of 16+2 are the default from 19 failure domains up |
| [storage-server](storage-server.md) | A server writes new objects with direct I/O, syncs each once, and never retries a sync |
| [syncing-a-found-folder](syncing-a-found-folder.md) | A server syncs its folder as it starts: a few files one by one, and more by `syncfs` |
| [bands](bands.md) | A band lists its segments once however it is cut, and a reader holds a bounded stretch of each index |
| [layers](layers.md) | A partial save adds a layer, and compacts old ones in proportion to its size |
| [stored-formats](stored-formats.md) | What is stored has Protocol Buffers schemas, versions and golden files |
| [catalog](catalog.md) | One compare-and-swap decides each outcome, in etcd or an embedded store |
| [recovery](recovery.md) | Servers keep copies of the catalog, and nothing is reported until a quorum has it |
| [recovery-keeps-everything](recovery-keeps-everything.md) | A server keeps everything unless history has provably gone on, and only a purge frees that |
| [one-server-for-each-number](one-server-for-each-number.md) | A commit's swap checks the address of each server that has confirmed |
| [two-of-three](two-of-three.md) | Each start of etcd from its disks is a new incarnation, which no other can talk to |
| [maintenance](maintenance.md) | Reclaiming and repair follow the catalog's log, so they cost only what has changed |
| [reclaiming-state-machine](reclaiming-state-machine.md) | What may be deleted is one state machine for both backends, which the model runs too |

## Surviving faults

| entry | decision |
| --- | --- |
| [going-back](going-back.md) | On servers, going back is one swap that takes effect once, however often it is tried |
| [never-back-in-time](never-back-in-time.md) | A partial save refuses an older base, the newest checkpoint needs a quorum, and recoveries are ordered |
| [checksums-under-encryption](checksums-under-encryption.md) | Bulk data has its sender's checksum on every hop between machines, and the old key `encrypt` is ignored |
| [refusing](refusing.md) | A call has one clock for lack of servers, and only progress stops it |
| [long-tasks](long-tasks.md) | A task waits for a node, outlives its link, and comes back in instalments if it is lost all the same |
| [refusal-clock](refusal-clock.md) | A call is refused once it has lacked what it needs for a set time. It replaces that clock |
| [one-deadline](one-deadline.md) | Every sign of a lack counts towards one deadline, which bounds the sum of all waits |
| [hung-disks](hung-disks.md) | A server times its own disk, and counts as paused while that hangs |
| [failed-disks](failed-disks.md) | Each confirmation reads from the disk itself, and a probe tells a failed disk from a bad object |
| [balance](balance.md) | Servers of uneven speed get stripes by their expected wait, and separate aggregators go by what each node has left |
| [placing-by-room](placing-by-room.md) | Placing stripes by room made failures on tight disks rarer but did not end them, and was taken out again |
| [lost-and-slow-servers](lost-and-slow-servers.md) | A late sync races a rebuild, and a slow disk is given few writes |
| [rolling-restart](rolling-restart.md) | A restart costs only what that server had not sealed, which the ranks give again |
| [stuck-targets](stuck-targets.md) | A file whose call is late is given up, and keeps no memory |
| [late-servers](late-servers.md) | A stripe is hedged sooner when one failure domain alone is awaited |
| [save-tail](save-tail.md) | A lost server is rebuilt while slow nodes still send, and from parity for those nodes |
| [full-disk](full-disk.md) | Servers and the catalog reserve room, so that a full disk refuses saves and nothing else |
| [isolating-jobs](isolating-jobs.md) | A job that has stopped gives an aggregator's memory back to those that need it |
| [sharing-a-disk](sharing-a-disk.md) | Attempts take turns at a disk, so small saves pass a large call |
| [who-was-late](who-was-late.md) | A report names the rank, server or file that it waited for |
| [lagging-leader](lagging-leader.md) | An etcd leader that loses packets hands over |
| [few-verifiers](few-verifiers.md) | A few servers verify a catalog that has restarted |
| [last-steps](last-steps.md) | A call that commits nothing chooses its safeguard at the last moment |
| [leader-state-machine](leader-state-machine.md) | The protocol of ranks and leaders is four state machines, and a model runs the two that decide outcomes |
| [durability-state-machine](durability-state-machine.md) | Making a checkpoint durable is one state machine, which the coordinator and the model both run |
| [hedging-busy-servers](hedging-busy-servers.md) | A stripe that has fallen behind is rebuilt only if its server stands out among the others |
| [hedging-state-machine](hedging-state-machine.md) | When to fetch or send a stripe elsewhere is decided without I/O, and a model checks every read of a small group |
| [time-limits](time-limits.md) | Every time limit is named in one module, which tests the orderings between them |
| [reconnecting](reconnecting.md) | Leaders dial again and repeat their requests, so a job outlasts its connections |

## A shared folder

| entry | decision |
| --- | --- |
| [folder](folder.md) | One seam for three backends, and a catalog that is a log of hard links |
| [folder-directories](folder-directories.md) | A checkpoint is a directory, committed by a rename in a turn that anybody may end. It replaces the folder's log |
| [flat-name](flat-name.md) | `DIR/FILE` is replaced only if a link, a mark or its bytes show that it is Sheaf's own |
| [work-beside-checkpoints](work-beside-checkpoints.md) | A file's turn and saves lie in `FILE.sheaf/.work`, which ends the search for nested stores |
| [undoubted-checkpoints](undoubted-checkpoints.md) | Only a checkpoint that is not in doubt counts towards `keep` |
| [pins](pins.md) | A pin is in the checkpoint's record, and a description says in which directories it was committed |
| [resuming](resuming.md) | The ranks try each checkpoint in turn, and the job's first save sets the damaged ones aside |
| [deleting](deleting.md) | An error proves no damage, and Sheaf deletes only what it has read to be its own, unpinned and superseded |
| [late-expiry](late-expiry.md) | A large checkpoint's expiry follows the outcome, and the nodes check what a save inherits |
| [looking-first](looking-first.md) | A stored file shows at its path: flat by default, or a signpost, and a look that finds nothing asks the store |
| [the-name-is-the-truth](the-name-is-the-truth.md) | The store answers for a path only while that has what Sheaf last put there, or nothing |
| [flat-rights](flat-rights.md) | A flat file takes its rights as it is replaced |
| [private-messages](private-messages.md) | The message of a failed call is kept from other users |
| [lustre](lustre.md) | A new file's sync makes names durable, and no error chooses the less safe way |
| [joining](joining.md) | Ranks meet through one private file for each run |
| [folder-drafts](folder-drafts.md) | A draft is a directory with numbered records, and its close is an ordinary save |
| [flat-close](flat-close.md) | The waiting ranks share the copy of a flat close, unchanged blocks are shared, and why the mount stays slow |
| [stored-drafts](stored-drafts.md) | One draft protocol for every format, without a clock, whose closes count once for `keep` |
| [folder-faults](folder-faults.md) | The simulator has a file system with stale caches and lost replies. What that found |
| [folder-file-system](folder-file-system.md) | No link is followed, reading never writes, and every writer hears of an error that the kernel tells once |
| [folder-speed](folder-speed.md) | Both formats against ROMIO and OMPIO, on CephFS and a local disk |

## Interfaces

| entry | decision |
| --- | --- |
| [arrays](arrays.md) | The list of a checkpoint's arrays is stored beside its manifest |
| [fills-and-maps](fills-and-maps.md) | A fill value is a layer of the manifest, and a map is a kind of block |
| [pytorch](pytorch.md) | A training state is arrays and attributes, and its ranks agree through the save alone |
| [gpu](gpu.md) | A GPU's memory is refused, since the version that saves it has not run on a GPU |
| [texts-and-truths](texts-and-truths.md) | A text is characters along one more axis, and a logical is one byte |
| [fortran-copies](fortran-copies.md) | Fortran copies within `add_fields` and lends within the call, and probes no heap |
| [coupled-models](coupled-models.md) | Each rank guesses where the arrays lie, and the root saves only if all have guessed right |
| [file-names](file-names.md) | One file has one name, and a staged restart is never taken for nothing |
| [settings](settings.md) | Settings are read in one place, as people type them |
| [launchers](launchers.md) | Launches never mix, and numbered processes are never each alone |
| [every-core](every-core.md) | Ranks always offer their cores: in the background, and for what is read only to be checked. Python's plain blocks are described natively |
| [background](background.md) | A save in the background is the ordinary call, on a thread |
| [mpiio](mpiio.md) | An open file is a hidden draft, which the close commits |
| [mpiio-small-calls](mpiio-small-calls.md) | Each rank gathers its writes and stores its own segments, so a write is not a commit |
| [review-of-mpiio-rules](review-of-mpiio-rules.md) | What a tester found where provisional closes, deletes, looks and pins meet |
| [provisional-closes](provisional-closes.md) | A close that leaves old bytes, a delete and an unfinished file all wait for the job to end well |
| [the-mark](the-mark.md) | Closes are never added up. One that leaves old bytes marks the file, and every later close is in doubt. It replaces the phases of provisional closes |
| [one-judge](one-judge.md) | A rank's plain open gets the checks of `MPI_File_open`, for the inode that it has opened |
| [going-back-between-opens](going-back-between-opens.md) | A close that would inherit bytes fails if the file has gone back since its job's last open |
| [descent](descent.md) | Each checkpoint records the last commit of every process in its past, so a partial save's base is proved to follow what its job knows |
| [held-writes](held-writes.md) | Collective writes stay with their ranks, as a part of the overlay that any rank can collect |
| [mpiio-closes](mpiio-closes.md) | Every close commits, by joining its own draft a second time; the engine leaves the binding |
| [mpiio-rules](mpiio-rules.md) | A thread in rank 0 serves the shared pointer, atomic mode and nonblocking collectives |
| [ordinary-paths](ordinary-paths.md) | With `SHEAF_PATHS`, MPI itself writes a draft, which the close renames |
| [renamed-or-in-place](renamed-or-in-place.md) | An ordinary path is renamed, or written in place beside a copy, never both |
| [hdf5-endings](hdf5-endings.md) | A program's end commits an HDF5 file only on evidence that it is finished |
| [refusing-in-place-of-guessing](refusing-in-place-of-guessing.md) | `H5close` never commits an unflushed file; a stripped program, a file without a copy and a doubtful list are refused |
| [hdf5-claims](hdf5-claims.md) | Claims at rank 0, and recalls, replace the interception of messages |
| [mpiio-against-romio](mpiio-against-romio.md) | Ordinary paths and stored files beside ROMIO, with the targets that were met and missed |
| [job-names](job-names.md) | A job's name is random, and agreed through MPI with no collective call that could hang |
| [srun](srun.md) | Under `srun` the step names the job, and the order of launchers is fixed, not read from ancestors |
| [should-stop](should-stop.md) | Ranks agree on stopping by a poll that no catalog records |
| [versions](versions.md) | A version has the commit and a digest of the sources, and changes only with those sources |
| [mount](mount.md) | `sheaf mount` reads ahead in blocks, and each open file holds its checkpoint |
| [local-cluster](local-cluster.md) | `sheaf up` has no supervisor, and keeps all that it knows in the cluster's folder |
| [installing](installing.md) | The library is linked again for its SONAME, and the wheel has the command |
| [commands](commands.md) | How ranks share a command, what holds a checkpoint in a folder, netCDF without its library, and the digest |
| [netcdf-through-hdf5](netcdf-through-hdf5.md) | In an import netCDF describes the file, HDF5 gives its cells, and the two must agree |

## Checking it

| entry | decision |
| --- | --- |
| [one-machine-interface](one-machine-interface.md) | Async code reaches the machine through one trait, so the simulator runs what ships |
| [fs-crate](fs-crate.md) | The file system has a crate of its own, and the simulator skips none of its calls |
| [simulator](simulator.md) | Seeded faults in virtual time, which strike at steps of the protocol |
| [fresh-seeds](fresh-seeds.md) | No test names a seed. What fresh seeds found, and how an open bug is recognised by its evidence |
| [model-and-fuzzing](model-and-fuzzing.md) | An exhaustive model of commit, fencing and reclaiming, and fuzzers for the decoders |
| [chaos](chaos.md) | Real processes under faults, judged only by what their clients recorded |
| reviews [1](review-1.md), [2](review-2.md), [3](review-3.md), [4](review-4.md), [5](review-5.md), [6](review-6.md), [7](review-7.md), [8](review-8.md), [9](review-9.md) | What people who wrote none of the code found |
| [review-of-pins-resume-and-maps](review-of-pins-resume-and-maps.md) | What a tester found in pins, resuming, fill values, maps and Fortran's copies |
| [review-of-commands-and-mixes](review-of-commands-and-mixes.md) | What a tester found in netCDF, copies and holds, in provisional closes and their proofs, and in sealed bulk |
| [review-of-the-data-path](review-of-the-data-path.md) | What a tester found in layouts, the one restart, and the read-back beside the transfer |
| [review-of-held-writes](review-of-held-writes.md) | What a tester found in held collective writes, the shared flat close, and the checks of MPI and of GPU memory |
| [other-projects-tests](other-projects-tests.md) | The suites of HDF5, PnetCDF, netCDF, ROMIO and MPICH after held writes, and random calls on several files at once |
| [review-of-sheets-and-snapshots](review-of-sheets-and-snapshots.md) | What a tester tried against sheets, snapshots without halos, lent cores and Python's plain blocks |
| [leads-after-0.3](leads-after-0.3.md) | What testers suspected of 0.3.0 and of its fixes, and nobody has followed |
| [changed-tests](changed-tests.md) | Which of the tests that were changed, for 0.3 and since, became weaker |
| [one-shim](one-shim.md) | One shim that knows operations, and a script whose fault never fired has missed |
| [one-checker](one-checker.md) | One checker of recorded histories, and where the scenarios of two others went |
| [fixes-before-the-rules](fixes-before-the-rules.md) | The patches between 0.2.0 and the rules that replaced many of them |
| [strict-checks](strict-checks.md) | Which excuses of the checks were removed, and why the others remain |
| [new-user](new-user.md) | The README, followed on a machine with nothing installed |
| [plain-tree](plain-tree.md) | The field's words, the checks apart from the product, and where a newcomer stumbled |
| [test-time](test-time.md) | `make test` runs real processes in rounds, and the simulator beside them at idle priority |
| [unreliable-scripts](unreliable-scripts.md) | Why regression scripts failed now and then, and what made each reliable |

## Measurements

| entry | what was measured |
| --- | --- |
| [v0.1.0](v0.1.0.md) | The first version that did the whole job |
| [speed](speed.md) | 0.2.0 on one machine, against ROMIO, OMPIO and the bare disk |
| [plain-write](plain-write.md) | Saves on 80 machines, against a plain write of the same bytes |
| [scale](scale.md) | 8,192 ranks on one machine, and 100,000 in a simulation |
| [full-size](full-size.md) | 4 TB from 512 nodes, with 0.2 |
| [where-the-time-goes](where-the-time-goes.md) | Cirrus-9's 4 TB on 500 machines, 55% of it with faults, and a sixteenth before and after the rewrites: phases, tails, single requests, and what was busy or waiting |
| [cost-of-fixes](cost-of-fixes.md) | Full saves, partial saves and MPI-IO, before and after the fixes of bugs |
| [release-0.3](release-0.3.md) | 0.3 on one machine, beside earlier builds, ADIOS2, ROMIO and the hardware, and which targets it meets |
| [long-saves-trial](long-saves-trial.md) | Paced saves of two minutes on tight disks, with each fault |
| [recorded-checks](recorded-checks.md) | What the recorded check found, before and after those fixes |
| [rows-outside-the-check](rows-outside-the-check.md) | The tests of the promises that it does not reach, other projects' tests, and chaos |
| [no-phases](no-phases.md) | Reading a save back while it is written, and carrying it on across a server's restart |
| [long-queues](long-queues.md) | What a fault costs the next save: a scrub, needless copies, and a rebuild that began late |
