# Servers that lost power in turn failed a compressed save

**Showed.** Ten servers were reset 2 s apart, and each lost what it had not synced. A plain save succeeded, and a compressed one got `SHEAF_UNAVAILABLE`.

**Found by.** A tester of the servers.

**Cause.** Only plain entries were mended from the ranks. A compressed group that had lost two stripes had its whole node saved again, which met two more resets.

**Fix.** A rebuild takes the entry from the ranks and compresses it again. It uses the result only if the blocks and each stripe's checksum are the same as before.

**Test.** `servers/hard_resets_in_turn_fail_a_compressed_save`, and `a_compressed_entry_is_made_from_the_originals_without_reading_a_stripe`.

**Not covered.** A segment whose index has lost more stripes than parity covers is still made again by saving its whole cell.
