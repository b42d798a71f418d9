# Fingerprints that cannot be crafted

## The problem

[Gathering](gathering.md) lets a fingerprint decide three things: that a save has no overlaps, that it hides the layer before it,
and that a node reads what one node saved. The fingerprint was a sum of XXH3 hashes with no key, and we had put its chance of error
at 2^-128. That holds for lists that nobody has chosen. A review chose them: Wagner's algorithm finds two lists of 1,024 pieces with
one sum. With those an overlap was accepted, an update lost inherited bytes, and a read returned wrong ones.

## The options

Times are for a list of a million pieces, the best of seven runs, on a busy machine. A node pays once for each new list.

| option | ns a piece | |
| --- | ---: | --- |
| the old sum of XXH3 | 8 | |
| check exactly, by merging all lists in every call | not built | Every aggregator talks to every node again, which gathering exists to avoid. A restart would need the saved lists too |
| a BLAKE3 digest of each node's merged list | not built | Needs no key, but digests do not combine. It cannot show that the nodes tile the file, or that another grid covers the same bytes |
| a sum of keyed BLAKE3 | 156 | |
| a sum of SipHash-2-4 | 42 | |
| a sum of AES blocks, one call each | 37 | |
| **a product of `(key + end) / (key + start)` modulo 2^127 - 1** | 13 | chosen |

The product is the cheapest, and its bound rests on no assumption about a hash. Two lists with *n* pieces between them give two
polynomials of degree *n*, which agree at no more than *n* of the 2^126 keys. For Cirrus-9 against itself that is 2^-96 for a
comparison, and for 49 TB it is 2^-92. The price is twenty lines of arithmetic of our own, which a test compares with repeated doubling.

## Where the key comes from

A key for each call would be the strictest, but a restart must compare with what was stored, and a node could no longer reuse its
census. So a run draws one key, and each fingerprint carries the key that it was taken under. A call that has a gathered image before
it uses that image's key. Fingerprints under different keys are never equal, so a wrong choice of key can only cost a shortcut.

Someone who can read the stored checkpoint, and then chooses a job's pieces, can still craft a collision. They could as well have the
job write the wrong bytes.

## The twin

Reading for other decisions that rest on a hash found a worse one. A rank reuses the table of its last call if the XXH3 digest of its
list is the same. That takes no search to break: two offsets that are chosen by hand will do. A save of one such list, and then a read
of the other, returned the bytes of the first (`e2e/patterns.rs`). The same digest told whether ranks agree on their replicated arrays,
and whether two ranks of an MPI-IO call write the same pieces.

Those need not combine, so they are now BLAKE3 (`core/digest.rs`). That costs 2.8 ns a piece in every call, where XXH3 took 1.0.
