# One judge for what a rank has opened

## The problem

A rank that read its restart without MPI-IO passed a guard with rules of its own. That guard knew of provisional closes, but not of unfinished files, deletions or signposts.
It judged the name after the open, and took its own errors for absence. Testers got a mix, an older save or a signpost's text past it in eight ways.

## The rule

`core_judge_open` (`bindings/mpiio/src/looks.rs`) has no rules. It calls the checks that `MPI_File_open` calls, and gives one of four verdicts: the file as it was opened, no file, another file, or a refusal.

- A verdict on a name counts only if the opened inode still has that name afterwards. Otherwise the name is opened and judged again.
- A version in doubt is also found under another name, by an attribute of its inode.
- Any error refuses.
- MPI's own `open` passes the same judge. There a refusal is only noted, and then fails `MPI_File_open` on all ranks.

## Options

| question | chosen | what lost |
| --- | --- | --- |
| how a plain open is refused | It succeeds, and gives a descriptor of the right size that cannot be read | Failing the open, which a model takes for a cold start |
| an open for writing of an image in `SHEAF_FROM` | A descriptor that can only read | `EACCES`, which gfortran copes with, but `fopen(path, "r+")` takes for a cold start |
| a size that cannot be learnt | 2^60 | An error, which means "missing" to `inquire`. Zero, which makes a model overwrite its history |
| how a `stat` tells a signpost | It is small, and read-only or a multiple of 509 bytes long. Only then is it read | Reading every small file. A sparse signpost of the true length, whose zeros a program without the layer would take for data |

## A wrong guess

A call was taken for the layer's own by its return address. That was enough while only missing files were looked at.
Once a successful `stat` asked the store, a profiler in front of the layer made the store's own thread wait for itself. The layer now looks past profilers, by a table that it makes as it is loaded.

## What it costs

Three runs each of one rank, on a loaded machine, with `SHEAF_FILES`, `SHEAF_STORE` and `SHEAF_PATHS` set. The old build is the release of 0.3.0. The new one is a debug build, which has the round's other changes too.

| | before | after |
| --- | --- | --- |
| `stat` of an ordinary file | 0.8 to 1.0 µs | 0.8 to 1.0 µs |
| `access` | 0.6 to 0.8 µs | 1.6 to 2.1 µs |
| `open` and `close` | 7.8 to 8.9 µs | 9.0 to 10.8 µs |
| a save of 64 bytes in `segments` | 123 to 135 ms | 144 to 182 ms |
| the same in `flat` | 134 to 144 ms | 156 to 175 ms |

## What is left

Before `MPI_Init` a process may be `cp`, so it gets what is at the path. A job that has opened a signpost by then is stopped in `MPI_Init`, but one that has only asked for its size is not.
A program that takes a failed read for a missing restart, as one may that calls `H5Fis_hdf5` on a signpost, starts cold after the layer's message.
