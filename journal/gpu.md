# A GPU's memory

**The problem.** An address on a CUDA device ended the program with `SIGSEGV` and no message. Models that keep their state on GPUs have to copy all of it to the host first.

**What ships is a refusal.** Saving straight from a device was built, and passes its tests against a stand-in for the driver. But it has never run on a GPU: an H200 was asked for every twelve minutes for an hour, and none could be started.
If the driver differs from the stand-in in when a copy waits for a kernel, the result is a wrong checkpoint with good checksums. So the commit "Save and load straight from a GPU's memory" is in the history, and the next one takes it out.

**There are no figures.** These targets are all unmeasured:

| on a GPU, with halos | target |
| --- | --- |
| a save or a load of 8 GB, over the same from the host: rows of 2 KiB; of 256 bytes | 1.25; 1.5 |
| the pause for a snapshot on the device | 20 ms |
| the model's kernels during that save | 95% of their rate |
| extra memory on the host | within promise 18. By design it is 2 MiB for each device, and what the driver takes for 8 streams |

**To bring it back,** revert "Refuse a GPU's memory, until saving from it has run on a GPU". `testing/gpu/README.md` then says how to run the tests on a GPU, and `docs/benchmarking.md` how to get those figures.
`tensors.py`, the kernels in PTX and `pytorch.py --device cuda` have never run, so expect small faults in them.

## The refusal

One call of `cuPointerGetAttributes` for each array or list, if the process has `libcuda.so.1`. It is untested on a GPU too, but it only reads.

- `dlopen` with `RTLD_NOLOAD` searches every directory of the path for a library that is not loaded. Through MPI-IO that would be once for each write, so the loader's count of libraries is compared first.
- A driver that is not initialised means the host. After any other error the kernel is asked whether the address can be read, so that a model whose GPU has failed can still save what it has on the host.
- Managed memory was saved before, and still is.
- Through MPI-IO only a buffer's first and last bytes are looked up. A datatype may have millions of runs.

## The device path

| question | chosen | the others |
| --- | --- | --- |
| the model's kernels | `cuCtxSynchronize` on the caller's thread, before the call is entered, so a long kernel is lateness | an event needs to know the model's streams. A wait in the background would spoil a graph's capture |
| a copy that stalls | each batch runs in tokio's `block_in_place`, and the leader gets 8 at a time, so a thread is left for pings | polling the stream first would save a hand-over of threads, but the driver can block in any call |
| many short rows | a save copies a dense stretch with its halos in one call, and a load makes one 2D copy for each plane | a call for each row is 4 million a GiB at 256 bytes |
| cells in no order | sorted, and copied with their gaps. A load reads the gaps and writes them back, under a lock, and only where there is no halo | a kernel of Sheaf's own would wait behind the model's, and no stand-in could test it |
| pinned memory | 4 lanes of 2 buffers of 256 KiB, which are never freed. Their id shows whether the device has been reset | registering the windows would save a copy, but their pages are given back and replaced |
| a snapshot | on the device if an eighth of that stays free, and freed before the outcome is known | keeping it would save an allocation, and starve the model |
| Fortran's `add_fields` | refused, with the advice to use `sheaf_lend` | it would copy the state to the host |

The sizes of buffers and gaps are guesses, to be set on a GPU.

Two locks could also silence a rank while one copy stalls: a reader of the loan waits behind the call's end, and a second painter behind the first. They were found by reading, and no test is known to fail without their fixes.

**What the stand-in showed.** Its device's addresses fault, and its copies happen only when their stream is waited for. These safeguards were taken out in turn:

| without | tests that failed |
| --- | --- |
| the wait for kernels | 10 of the 13 in a folder |
| `block_in_place` | 10 of 12 jobs with a stall of 30 s. Both jobs of one rank passed, so that case was dropped |
| the relaxed mode of capture; the look for a reset; reading gaps before a load | the one test of each |

With planes of 64 rows of 240 bytes, a save made less than one copy for 32 KiB, and a load less than one for 10 KiB.

## A second try, before 0.3.0

An H200 was asked for three more times, twelve minutes apart, and none could be started. So the refusal ships, and it too has still not met a real driver. Nor has `sheaf.torch` met a CUDA tensor.

The device path was brought back on top of 5317677e for that try, and not kept:

| | |
| --- | --- |
| reverting f6a73236 | only `CHANGELOG.md` conflicts. Clippy and Python's lint pass |
| against the stand-in, on a loaded machine | both files named `test_gpu.py` passed five times of five, without the class that needs a real GPU. So did `test_torch.py`, on the processor |
| the simulator's `jobs`, seeds 1 to 3 | the same traces as without it |

On a GPU that others share, mind two of the tests. One takes all but a sixteenth of the device's memory, so it must run alone. Another calls `cuDevicePrimaryCtxReset`.
