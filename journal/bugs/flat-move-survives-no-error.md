# A second passing error fails a flat save as full

**Showed.** In a folder with room for an image and a quarter, two writes of a flat save each failed once with `EIO`. The save got `SHEAF_NO_SPACE`.
It succeeded with only the first error, and with both if there was room for a copy.

**Found by.** A tester of collective saves and restarts, by reading.

**Cause.** After the first error, `move_image` in `store/src/folder/image.rs` moves the image part by part. From its first cut on the image is `Spoilt`, and on any error
`fill_like` deletes the new file, which has the only copy of what was cut off. `copy_image` then reports the earlier lack of room in place of the error.

**Fix.** Each part is synced in the new file before it is cut from the old, and a retry goes on from the part that failed (`store/src/folder/image_move.rs`).
The write that failed may still land, so the new file is not sealed. It takes the image's place, and is moved in turn. An error keeps its own status.

**Test.** `folder/second_passing_error_fails_a_flat_save_as_full`.

**Cost.** A move makes up to 128 syncs in the place of one, and each error in it costs one more move.
