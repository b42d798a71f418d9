# Hopeless reads waited for a hung disk one after another

**Showed.** With one disk hung and one rotted, seeds 16157, 29057 and 201918 of `too-few` refused a direct read after 110 to 127 s, against the 60 of promise 7.

**Found by.** The simulator.

**Cause.** Each group that could be neither read nor rebuilt held memory for rebuilding while it waited 4 s for the hung disk. The groups took turns at
that memory, so one try took 40 s. Reads shared one short wait only while another job needed their aggregator.

**Fix.** They also share it while the memory for rebuilding is used up, once a read of that server has waited its whole time in vain.

**Test.** `hopeless_reads_do_not_wait_for_a_hung_disk_one_after_another`, in `crates/store/tests/store/hung_disks.rs`.

**Cost.** With too few servers, a try may give up on a disk of which a part still works. Its next answer brings the whole wait back.
