#!/usr/bin/python3
"""Promises 48 and 56: until a close, the previous save stays whole. All ranks create a file together, in PnetCDF 1.15 with
nc_num_aggrs_per_node, and write in independent mode. Rank 3 is killed before its write, when the others have called ncmpi_close. The
restart must read the save before. See pnetcdf_aggregated.py for PNETCDF and CONTROL."""
from pnetcdf_aggregated import judge

judge("save", "die", "show")
