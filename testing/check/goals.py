"""Which drills a backend plays, and the rows and ways that each must reach. A record that lacks one of those does not pass."""
from collections.abc import Iterable
from typing import Any

Goal = int | str
PLAIN_ROWS = [4, 5, 6, 8, 9, 10, 11, 12, 13, 18, 22, 26, 64, 65, 66, 67, 71, 72, 73, 74, 76, 88]

# Without `--every-drill`, the clusters share out the slow drills, and those with etcd play only some of the quick ones.
SLOW_DRILLS = {"lose_the_catalog", "replace_a_disk", "cut_the_power", "refuse_a_save", "save_without_a_server", "retire_a_server"}
SHARES = {
    "embedded": set(),
    "embedded-in-job": {"save_without_a_server", "cut_the_power"},
    "etcd": {"resume_past_damage", "pins", "replace_a_disk", "lose_the_catalog"},
    "etcd-in-job": {"strands", "retire_a_server", "refuse_a_save"},
}


def is_share_of(backend: str, drill: str) -> bool:
    return drill in SHARES[backend] or "etcd" not in backend and drill not in SLOW_DRILLS


def drills_of(world: dict[str, Any], has_mpi: bool, has_power_switch: bool, is_heavy: bool, is_thorough: bool) -> dict[str, list[Goal]]:
    backend, has_servers, is_in_job = world["backend"], bool(world["servers"]), not world["aggregators"]
    drills: dict[str, list[Goal]] = {
        "resume_past_damage": [243, 244, 245],
        "plain_calls": [*PLAIN_ROWS, *[28] * (backend != "flat")],
        "pause_and_kill_a_rank": [7, 20, 23, 24, 25],
        "maps_and_boxes": [f"{saved} loaded by {loaded}" for saved in ("maps", "boxes") for loaded in ("maps", "boxes")],
        "pins": [241, 242],
        "copies": [291, "copies into the store", "copies out of the store"],
        "other_grids": ["restarts of one node on another grid", "restarts from over 16 nodes"],
    }
    if is_in_job:
        drills["other_grids"].append("scattered reads with relays")
    if is_in_job and backend != "flat":
        drills["strands"] = ["saves in strands", "reads by the ranks"]
    if is_in_job and is_heavy:
        drills["deputies"] = ["calls through deputies"]
    if has_mpi:
        drills["held_writes"] = [55, 56, 57, 58, 140, "collective writes that ranks held", "closes of bytes that each rank stored"]
    if has_servers:
        drills["read_back"] = [2, 17, 19, 75, "saves read back beside the transfer", "saves that met a spoiling disk"]
        drills |= {"stale_aggregator": [14, 16, "saves that outlived an aggregator"]} if not is_in_job else {}
        drills |= {"save_without_a_server": [3], "replace_a_disk": [30], "retire_a_server": [31], "lose_the_catalog": [29]}
        drills["refuse_a_save"] = [21, "saves refused for lack of servers"]
        drills |= {"cut_the_power": [1]} if has_power_switch else {}
        return {name: wanted for name, wanted in drills.items() if is_thorough or is_heavy or is_share_of(backend, name)}
    drills |= {"ordinary_path": [47, 48, 49, 50, 53]} if has_mpi else {}
    drills |= {"flat_file": [34, 36]} if backend == "flat" else {}
    drills |= {"fill_the_folder": [33, "saves refused for lack of room"], "cut_the_power": [1]} if has_power_switch else {}
    return drills | {"copy_and_damage": [37, 40, 41, 42], "delete_own_directory": [38]}


def missed(drills: dict[str, list[Goal]], reached: Iterable[Goal]) -> dict[str, list[Goal]]:
    have = set(reached)
    return {name: lacking for name, goals in drills.items() if (lacking := [goal for goal in goals if goal not in have])}
