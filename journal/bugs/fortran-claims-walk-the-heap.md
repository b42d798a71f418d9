# The search for freed Fortran variables was slow in a fragmented heap

**Showed.** In a heap with hundreds of thousands of free blocks, each save or load took a second or more longer.

**Found by.** A tester of [the fix for freed locals](fortran-saves-a-freed-local-of-add-fields.md), which caused it.

**Cause.** After each batch of claims, crates/net/src/freed.rs asked `mallinfo` whether the heap had grown. That visits every free block.

**Fix.** Once `mallinfo` has counted over 4,096 free blocks, it is not asked again. The program break shows growth from then on.

**Test.** `interfaces/fortran_call_walks_a_fragmented_heap_many_times`.

**Cost.** In such a process, a thread other than the main one sees no growth, and so always [claims all that it may](fortran-claims-take-memory.md).
