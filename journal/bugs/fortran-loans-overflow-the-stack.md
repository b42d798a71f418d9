# A long list of `sheaf_lend` overflowed the stack

**Showed.** With `-Ofast`, some 3,000 crashed.

**Found by.** A tester, which was a language model.

**Cause.** Each had room for eight names of dimensions, of 256 bytes.

**Fix.** The library keeps one copy of each such name. A loan has under 800 bytes in place of 2,700.

**Test.** `interfaces/fortran_list_of_loans_overflows_the_stack`.

**Cost.** Over 10,000 loans still need more than a stack of 8 MB with that flag.
