"""Builds the Python package with maturin, and puts the `sheaf` command in it.

The setting `glibc`, such as 2.28, makes a manylinux wheel: both are then linked by Zig against that version.
"""

import contextlib
import os
import platform
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import maturin  # type: ignore[import-untyped]

PACKAGE = Path(__file__).resolve().parents[1]
# maturin adds this folder to the wheel if it exists, and pip puts what is in its `scripts` on the path.
DATA = PACKAGE / "sheaf._native.data"

Settings = dict[str, str] | None


def get_requires_for_build_wheel(config_settings: Settings = None) -> list[str]:
    return ["cargo-zigbuild", "ziglang"] if "glibc" in (config_settings or {}) else []


def build_wheel(wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None) -> str:
    settings = dict(config_settings or {})
    glibc = settings.pop("glibc", None)
    if glibc:
        settings["maturin.build-args"] = f"--zig --compatibility manylinux_{glibc.replace('.', '_')}"
    wheel_directory = os.path.abspath(wheel_directory)
    with command_in_place(glibc):
        return str(maturin.build_wheel(wheel_directory, settings))


def build_editable(wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None) -> str:
    wheel_directory = os.path.abspath(wheel_directory)
    with command_in_place(None):
        return str(maturin.build_editable(wheel_directory, config_settings))


@contextlib.contextmanager
def command_in_place(glibc: str | None) -> Iterator[None]:
    """Builds the command, and has it in `DATA` while maturin works in the package's folder."""
    if not shutil.which("cargo"):
        raise SystemExit("Building Sheaf needs Rust: see https://rustup.rs. A wheel from `make wheel` needs none.")
    # Its own target folder, since a stripped build would replace what `make` has built.
    target = Path(os.environ.get("CARGO_TARGET_DIR", PACKAGE.parents[1] / "target")).resolve() / "wheel"
    os.environ |= {"CARGO_TARGET_DIR": str(target), "CARGO_PROFILE_RELEASE_DEBUG": "0", "CARGO_PROFILE_RELEASE_STRIP": "symbols"}
    build = ["cargo", "build"]
    if glibc:
        triple = f"{platform.machine()}-unknown-linux-gnu"
        build = ["cargo-zigbuild", "zigbuild", "--target", f"{triple}.{glibc}"]
        target /= triple
    with contextlib.chdir(PACKAGE):
        subprocess.run([*build, "--release", "--locked", "--package", "sheaf-cli"], check=True)
        (DATA / "scripts").mkdir(parents=True, exist_ok=True)
        try:
            shutil.copy(target / "release/sheaf", DATA / "scripts")
            yield
        finally:
            shutil.rmtree(DATA)
