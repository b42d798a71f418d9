#!/usr/bin/python3
"""What Sheaf has reported as done survives a power cut. Run this with --cut, and without once the file system is back."""
import argparse
import subprocess
import time
from pathlib import Path

from site_kit import kit, name_changes

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("dir", type=Path, help="a directory on the file system, which is new or empty before the cut")
parser.add_argument("case", choices=name_changes.CHANGES)
parser.add_argument("--cut", metavar="COMMAND", help="a shell command that cuts the power of the servers and this client at once")
options = parser.parse_args()

change = name_changes.CHANGES[options.case]
folder = kit.Folder(options.dir.resolve(), SHEAF_FORMAT=change.format)
if not options.cut:
    kit.verdict(change.is_made(folder), f"{options.case} in {options.dir}, after the cut")
kit.require(not any(folder.dir.iterdir()), f"{options.dir} is not empty")
change.prepare(folder)
change.make(folder)
print(f"{options.case} has succeeded", flush=True)
subprocess.run(options.cut, shell=True, check=True)
time.sleep(5)
kit.missed("this client is still running, and the servers have had time to commit")
