#!/usr/bin/python3
"""Promises 26 and 50: a program that is right under its own MPI is right under SHEAF_PATHS. A rank gets an error from the disk
in MPI_File_sync. Its handler closes the file, and the model goes on. The controls lack the layer, or the error."""

from failed_sync_handler import judge

judge("closes", 1)
