# A key with a byte order mark is not explained

**Showed.** An editor had saved a file of `secret/` with a byte order mark. Every command said "no items found". Carriage returns did no harm.

**Found by.** A check of the operator's tools with bad input.

**Promise.** Row 149.

**Cause.** The mark hides the first line from the reader of PEM.

**Fix.** The error names the mark. It is not skipped, since etcd and whatever collects the metrics read the same files.

**Test.** `interfaces/key_with_a_byte_order_mark_is_not_explained`.
