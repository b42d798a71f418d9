#!/usr/bin/python3
"""Promises 1 and 70: Fortran saves the model's cells. A field moves between its add and the first save, and its old memory looks as it did.
The checkpoint must hold the field's values, or the save must be refused. CONTROL=1 adds an array that stays where it is."""
from gone import judge

judge("-DMOVED")
