#!/usr/bin/python3
"""Promises 4 and 34: two saves never both commit over one base, and an older one never replaces a flat file. The inner of two stores is bound into
a container, from which no path leads to the outer one."""
from bound import *

verdict(*both_save(hides_outer=True))
