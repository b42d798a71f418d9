# `sheaf import` took a mistyped input for the name to import to

**Showed.** `sheaf import oceen.bin ocean`, beside an ordinary file `ocean`, stored that file as `oceen.bin` and exited with 0.

**Found by.** The outside review.

**Cause.** If the first argument was no file and the second was, they were taken the other way round.

**Fix.** They never are, and the error gives the order. A first fix refused only if the store had the second name, which left the first import of a file:
there the mistyped command has the same arguments and files as a right one in the reverse order.

**Test.** `interfaces/import_swaps_a_mistyped_input` and `interfaces/first_import_swaps_a_mistyped_input`.

**Cost.** A script that used `sheaf import FILE IN` gets an error, and must swap its arguments.
