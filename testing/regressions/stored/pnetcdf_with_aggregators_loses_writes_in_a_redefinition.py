#!/usr/bin/python3
"""Promises 138 and 55: unchanged PnetCDF programs work, and a close commits what was written. In PnetCDF 1.15 with nc_num_aggrs_per_node,
the ranks write in independent mode, and then add an attribute that makes the header grow. Every call succeeds, and the next job must read
every number. See pnetcdf_aggregated.py for PNETCDF and CONTROL."""
from pnetcdf_aggregated import judge, require_right_without_sheaf

require_right_without_sheaf("grow", "show")
judge("grow", "show")
