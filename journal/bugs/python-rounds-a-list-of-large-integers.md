# Python rounds an attribute that is a list of large integers

**Showed.** The four 64-bit words of a random generator were saved as an attribute, in a list. The save succeeded, and all four came back as reals that had lost their low bits.
It takes one word of 2^63 or more beside a smaller one, as in seven of eight such states. A list of `np.uint64(2**60 + 1)` and `1` is rounded too, though both would fit.

**Found by.** A tester of the clients.

**Cause.** `_plain` in `bindings/python/sheaf/_metadata.py` lets `np.asarray` choose the type. For signed and unsigned 64-bit integers together that is `float64`, so the test for 2^63 is never reached.

**Fix.** Each item is taken in its own type. Integers stay integers, and a number that would not come back equal is refused. So is a masked one.

**Test.** `interfaces/python_rounds_a_list_of_large_integers`.

**Cost.** A conversion for each item of an attribute, of under a microsecond.
