# A receive with `MPI_ANY_TAG` took the layer's message

**Showed.** Open MPI ran without a name service, and only rank 1 had `SHEAF_EVERY_RANK=1`. Rank 0 received a message with tag 27182, which the program had not sent.

**Found by.** A tester of the known bugs.

**Cause.** Open MPI's `MPI_Comm_create_group` sends plain messages on the parent communicator, with the caller's tag.

**Fix.** A wildcard matches no negative tag. The public call refuses those, so the layer calls `ompi_comm_create_group`, which lies beneath it. An Open MPI without that has the setting ignored, with a notice.

**Test.** `stored/receive_with_any_tag_takes_the_layers_message`.
