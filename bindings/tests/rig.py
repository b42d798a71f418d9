"""A cluster to test against, made by the command that `make test-bindings` has installed."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
PREFIX = Path(os.environ["SHEAF_PREFIX"])
# Only there so that a test which would hang fails instead.
TIMEOUT = 300


class ClusterTest(unittest.TestCase):
    """Each test has a cluster of its own, and programs are told of nothing but that."""

    # If this is set, it has a folder to save to instead.
    folder_format = None

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(dir=PREFIX.parent)))
        self.cluster = self.folder / "cluster" / "cluster.toml"
        self.environment = {
            "PATH": f"{PREFIX}/bin:{os.environ['PATH']}",
            "HOME": str(self.folder),
            "PKG_CONFIG_PATH": f"{PREFIX}/lib/pkgconfig",
        }
        if self.folder_format:
            store = self.folder / "store"
            store.mkdir()
            self.location = {"SHEAF_STORE": str(store), "SHEAF_FORMAT": self.folder_format}
            self.environment |= self.location | {"SHEAF_INTERFACE": "lo"}
            return
        self.location = {"SHEAF_CLUSTER": str(self.cluster)}
        self.environment |= self.location
        self.addCleanup(self.succeeds, "sheaf down cluster")
        self.succeeds("sheaf up cluster --servers 4 --aggregators 2")

    def attempt(self, command):
        """Runs a line of shell in the test's folder."""
        place = {"cwd": self.folder, "env": self.environment, "stdin": subprocess.DEVNULL}
        return subprocess.run(
            command, shell=True, capture_output=True, text=True, timeout=TIMEOUT, **place
        )

    def succeeds(self, command):
        """What a line that must succeed prints."""
        ended = self.attempt(command)
        self.assertEqual(ended.returncode, 0, f"{command}\n{ended.stdout}{ended.stderr}")
        return ended.stdout

    def newest(self, file):
        """What `sheaf ls` says of a file's newest checkpoint."""
        return json.loads(self.succeeds(f"sheaf ls {file} --json"))["files"][0]["checkpoints"][-1]

    def exported(self, file):
        self.succeeds(f"sheaf export {file} exported")
        return (self.folder / "exported").read_bytes()
