# A program's first message disturbed the dynamic loader

**Showed.** With the layer loaded and no file open, `MPI_Send` of the text from `dlerror` sent freed memory. A first message also hung if a plug-in's constructor waited for its thread.

**Found by.** A tester of [the fix](hdf5-deleted-dataset-overwrites-a-new-one.md) that took over the message calls. The calls that were taken over before had it too.

**Cause.** Each call looked up MPI's own function at its first use, by `dlsym`, which frees that text and waits for any `dlopen`.

**Fix.** The layer looks them all up as it is loaded (`shim/next.c`).

**Test.** `stored/first_message_disturbs_the_loader`.

**Cost.** Some hundreds of lookups at the start of each process that loads the layer.
