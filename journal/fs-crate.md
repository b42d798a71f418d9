# The file system has a crate, and the simulator no idle calls

**Problem.** `net` held the file-system code beside its sockets. `FileSystem` was one trait of 41 methods, and the simulator left 18 at defaults
that did nothing, or ignored their argument. So no seed could show a missing sync of the way to a folder, or a file that a save had opened to others.

## Which crate depends on which

Each needed the other. A machine gave out a `FileSystem`, and a real folder needs a machine's threads and its buffers.

| option | |
| --- | --- |
| `net` depends on `fs` | Not built. Buffers, and with them shared memory and the limits on memory, would need a third crate, and `fs` a second trait for threads |
| pass the file system beside every `Host` | Not built. It changes every place that makes a client or a context, for one caller at the end |
| `fs` depends on `net`, and a machine has a `Mount` | Chosen. The mount holds the paths, and a driver whose type only `fs` knows. It costs one downcast for each `Folder` that is made |

The trait is now three, `Data`, `Names` and `Rights`, and none has a default.

## What the simulator models

Each injected bug puts one old default back, and `testing/sim/tests/folder.rs` demands that it is caught.

| call | scenario | injected bug |
| --- | --- | --- |
| `sync_way_to` | `new-way` | `UnsyncedWay` |
| `watch_readers` | `early-reader` | `UnnoticedReader` |
| `drop_cached` | `cached-rot` | `VerifiesCache` |
| `set_dir_mark`, `dir_mark` | `image-put-back` | `UnmarkedDirs` |
| `look_at_from` | `unmounted-from` | `UncomparedFrom` |
| `create_like`, `write_like`, `restrict_like` | `privacy` | `OpenImage`, `OpenList`, `OpenFlatDraft` |
| `close_like`, `write_closed_like` | `privacy` | `OpenDraft`, `OpenRecords` |
| `private_rights`, `take_rights` | `privacy` | `UnnoticedChmod`, `RightsNotTaken` |

`read_private` is modelled, but no scenario plants a job's file. Five calls have nothing to model, and each says why in `world/folder/client.rs`.
A simulated file is open to all or to its owner alone. Groups and access control lists are left to the tests on real folders.

A file's time used to be its own count of writes. A directory's mark compares the times of two files, so the tree now has one clock.

## Wrong guesses

The first check of privacy failed on two files, and now leaves both out. The guide promises to hide neither.

- A draft's marker is made before the draft is closed to others. It is empty, and its name is a hash of the file's.
- A flat save keeps a copy of the old list of arrays, with the usual rights. Every description has the same arrays, and the same rights.
  So a `chmod` of the list hides only the list. Closing a directory above the file hides them all.
