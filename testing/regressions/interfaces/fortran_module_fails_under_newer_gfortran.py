#!/usr/bin/python3
"""Promises 70 and 124. Under gfortran 14, the module must compile, pass its own tests, which save sections with gaps,
and save what passes through a work array or a temporary copy."""

from compilers import failed_checks, wrong_restarts
from kit import fixture, verdict

compiler = fixture("NEW_GFORTRAN") / "bin/gfortran"
failed = failed_checks(compiler) + wrong_restarts(compiler, ["glibc with 100 MB free"])
verdict(not failed, f"failed: {'; '.join(failed) or 'nothing'}")
