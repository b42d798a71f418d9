# Holes in objects inflated the room for the catalog's copy

**Showed.** `test_a_file_that_is_written_over_and_over_does_not_grow` failed now and then on servers. It allows 3 times the file's size. Two checkpoints take 2.704 times, and the copies
of the catalog took 0.19 to 0.295 more.

**Wrong guess.** A leak in the catalog. But the copies took 0.194 and 0.196 after 32 passes, and 0.192 to 0.198 after 8.

**Cause.** Each of a copy's two files has room for 1/128 of what its server stores, which was the sum of the objects' lengths. An object with short stripes is mostly holes: here its length was 2.6 times its room.
That reserve is measured after each 4 MiB of turnover, and shrinks only once it is twice too large. So it depended on how many old passes had yet to be freed at the last measurements.

**Fix.** The holes do not count, as the guide's rule for room already supposed. The copies then took 0.124 to 0.144 in eight runs, of which 0.075 is their least size.
By that rule of measuring they cannot keep more than about 0.24, where they could keep about 0.4.

**Test.** `the_holes_in_objects_add_nothing_to_the_reserve`.
