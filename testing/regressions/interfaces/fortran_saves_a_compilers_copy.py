#!/usr/bin/python3
"""Promises 1 and 70: Fortran saves the model's cells. A model passes a component of its cells to a procedure of its own, which adds that.
The checkpoint must hold the field's values, or the save must be refused. CONTROL=1 adds an array that stays where it is."""
from gone import judge

judge("-DCOPY")
