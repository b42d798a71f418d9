#!/usr/bin/python3
"""As `container_hides_the_outer_store`, but the slow save has the higher number. Only one of the two may succeed."""
from bound import *

verdict(*both_save(hides_outer=True, slow=3, fast=2))
