# A model that looks for its restart

## The problem

Under `SHEAF_FILES` a stored file was not at its path. A model that restarts only if `access` finds its file ended three jobs of 100 steps at 100, 100 and 100, with no warning.
CTSM's `getfil` and E3SM-IO look in that way.

## The rule

A new file is flat by default. Any other gets a signpost after its commit. A look that finds nothing asks the store, and is made again.

Something must be at the path whenever a checkpoint exists, and never before. A commit and a file cannot be made at one stroke, so no order of the two is enough.

| option | why not |
| --- | --- |
| the signpost before the commit | After a crash in the first save, every later job believes in a restart, and fails |
| only the signpost after the commit | A crash in between starts cold. So does every file of an earlier version, an import and `SHEAF_FROM` |
| a symbolic link that dangles until the commit's rename | `lstat` sees it, and servers have no such rename |
| mending all paths in `MPI_Init` | It walks the whole folder in every job, and needs a barrier among ranks that may lack the layer |
| only answering looks | A job's script, a listing and a look before `MPI_Init` get no answer |
| **the signpost after the commit, and a second look** | Chosen. The store is asked only about a matching path that is missing |

These were judged, and not built.

## Details that could have gone otherwise

- **A signpost without checkpoints fails every open**, and is not tidied away. It may have been staged by a workflow, or the job may name the wrong cluster. Removing it would start cold.
- **A removal takes the signpost last.** If it went first, another rank's look could put it back while the checkpoints were still there.
- **A look does not put a flat file back.** That reads the whole image, and every rank may be looking. The look is led to the image, and the open puts it back.
- **Before `MPI_Init` a look is only noted.** The layer is often preloaded into `cp` and `rm` too, which must not bring a file back. `MPI_Init` then stops a job that has missed a checkpoint.
- **If the store does not answer, the file exists.** The open then fails, where the other answer starts from nothing.

## What is left

A listing of the directory, and a process that is no rank, see only what is there. So they miss a checkpoint that has nothing at its path, until a job opens it or looks for it by name.
