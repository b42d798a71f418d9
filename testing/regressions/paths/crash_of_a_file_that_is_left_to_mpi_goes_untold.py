#!/usr/bin/python3
"""Promise 48: a job dies while it writes a file that is left to MPI. The restart must be told, and its command must leave the last
whole save, or no file."""
from crashes_in_place import APART, TOGETHER, usual, wrong_outcomes
from rig import HERE, folder, shim, verdict

NFS = [shim(HERE / "nfs.c")]
CASES = {
    "some ranks on NFS": (usual, NFS, TOGETHER, "o16"),
    "separate opens on NFS": (usual, NFS, APART, "o16"),
    "a new file on NFS": (folder, NFS, APART, "no file"),
}

wrong = wrong_outcomes(CASES)
verdict(not wrong, "; ".join(wrong) or "each restart was told")
