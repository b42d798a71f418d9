# A flat save of small pieces cuts its own image too short

**Showed.** A flat save declared every second float of 22 MiB, and one write failed once. The folder had room for one image and three quarters. The save got `SHEAF_NO_SPACE`.
With the same number of bytes in pieces of 64 it succeeded.

**Found by.** A tester of collective saves and restarts, by reading.

**Cause.** `move_image` in `store/src/folder/image.rs` cuts the image after each part. It spares one window, since the last checksum of the part before may reach into that.
But `Image::next_window` ends a window after 4,096 pieces, and a checksum covers 64 KiB of declared bytes. With pieces under 16 bytes a block outlasts the window, so the next
part's read runs past the cut. `copy_image` reports any error of the move as the earlier lack of room, and the image is by then `Spoilt`.

**Fix.** The cut spares as many windows as hold a block of declared bytes. Asking the index for the exact end would spare at most one window less.

**Test.** `folder/flat_save_of_small_pieces_cuts_its_own_image_too_short`.

**Cost.** None. An error in the middle of a move still fails the save, as a lack of room.
