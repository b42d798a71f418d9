#!/usr/bin/python3
"""Promise 50: a program that is right under its own MPI is right under SHEAF_PATHS. One of two ranks gets an error from the disk in
MPI_File_sync. Its handler throws, and the rank catches that and tells the other. The controls lack the layer, or the error."""

from failed_sync_handler import judge

judge("throws", 2)
