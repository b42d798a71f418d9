# Leads after 0.3.0

Seven testers, which were language models, tried 0.3.0 and then the fixes of its losses. Each worked for between about 10 and 40 minutes.
What they showed has a script in `testing/regressions`, and a file in [bugs](bugs/). These are the leads that nobody has followed. Unless one says otherwise, it comes from reading the code.

## Servers

- A starting etcd member discards its data once the others have a quorum, although one of those may still be receiving a snapshot (`until_quorum`).
- `verify`, and so `go_back`, do not refresh their hold after a repair. Two losses in turn during a long one may give a false `CORRUPT`.
- The scrub begins at its first object after each start, so a server that restarts within each period never reads the last ones.
- A retired server does not drain while the mount has an expired checkpoint open. This was seen once.
- A job reads the addresses of etcd's members only at its start, so it should wait for ever once all three have moved.
- A backup that is put back beside a newer catalog is not set aside if that still keeps all its checkpoints (`all_outlast`). The lost newer ones then count towards `keep`.
- After a lost rank, `should_stop` retries every error of the catalog for ever, a denial too.
- No tester has run the handing over of maintenance, or a save that itself ends a silent attempt.

## Folders and commands

- A checkpoint that was set aside for a rotten description is never freed, and a save's `NO_SPACE` does not name it.
- A flat save that has to free what was set aside fails once with `NO_SPACE`. This was seen.
- Rot in bytes that a later save has overwritten may still fail a load.
- `ls --history` has no record of a save that failed because rank 0 died. This was seen.

## MPI-IO and the bindings

- After an exception has closed a temporary HDF5 file, the next job's creation of that file is refused. The rule on doubt demands that, but it stops a model that saves by a rename. This was seen.
- One error exit puts every dated HDF5 file of the job in doubt, also those that were closed long before. This was seen.
- HDF5 in atomic mode took over 60 s on servers, for a program that takes under 5 s without Sheaf.
- A caller other than HDF5 that acts on a short count may misread a partly written field.
- One import of netCDF-4 took 623 MB in a debug build, a little over the guide's bound.
