# Any directory passed for a store that is still empty

**Showed.** Python's `cluster=DIR` took a cluster's folder for a store: a load found nothing, and a save never reached the servers.
`SHEAF_FROM=RUN/f.sheaf/2`, or a bare mount point, gave `SHEAF_NOT_COMMITTED`, so the model started from step 0. A save to `SHEAF_STORE=RUN/f.sheaf/2` succeeded, and expired with that checkpoint.

**Found by.** A tester of the clients, and one who tried what users type. The mount point was [known](from-passed-for-empty.md).

**Cause.** Nothing asked what a directory was.

**Fix.** `PathMeaning::of` (`net/os/path_meaning.rs`) says what a path names. `Folder::check` asks it for the store and for `SHEAF_FROM`, in every join and command. A store's `.sheaf` is refused too.
Before a file is taken to be new, `SHEAF_FROM` must have a checkpoint of some file (`fs/names/from_search.rs`). A folder above the run's is refused there too, if the search meets that run first.

| option | why not |
| --- | --- |
| refuse every folder whose name ends in `.sheaf` | users may have called their stores so |
| look in every rank | only a node's leader touches the folder, within the join's time |
| refuse an empty `SHEAF_FROM` at the join | a run that has checkpoints of its own needs nothing from there, and an ordinary file there has a better message |

**Test.** `interfaces/python_takes_a_clusters_folder_for_a_store`, `interfaces/empty_from_folder_starts_the_model_cold`, `interfaces/folder_that_is_no_store_is_used_as_one` and `folder/checkpoints_own_directory_passes_for_an_empty_run`.

**Cost.** Each leader resolves the folder's path once in a join. Under `SHEAF_FROM`, a process's first new file takes a search, which ends at the nearest checkpoint. Not measured.
