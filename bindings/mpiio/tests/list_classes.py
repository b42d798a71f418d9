"""Prints each class that has tests, such as `folder.Clients`, so that they can run side by side."""

import sys
import unittest
from pathlib import Path


def classes(suite):
    for test in suite:
        yield from classes(test) if isinstance(test, unittest.TestSuite) else [type(test)]


loader = unittest.TestLoader()
found = dict.fromkeys(classes(loader.discover(Path(__file__).parent)))
if loader.errors or not found:
    sys.exit("\n".join(loader.errors) or "there are no tests")
print(*(f"{it.__module__.removeprefix('test_')}.{it.__name__}" for it in found))
