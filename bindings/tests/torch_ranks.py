"""What each rank does for test_torch.py: `torchrun torch_ranks.py Saving`, and then `Restarting` on another number of ranks.

The truth is always a whole tensor that every rank can make, or PyTorch's own gathering of one.
"""

import collections
import enum
import hashlib
import itertools
import random
import unittest
import warnings
from types import SimpleNamespace

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard, distribute_tensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.distributed.tensor.placement_types import _StridedShard

import sheaf
from sheaf.torch import PerRank, begin_save, load_into, resume, save
from sheaf.torch._shards import boxes_of

warnings.simplefilter("ignore")
dist.init_process_group("gloo")
job = sheaf.Job.join()
RANK, SIZE = job.rank, job.size
LINE = init_device_mesh("cpu", (SIZE,))
GRID = init_device_mesh("cpu", (SIZE // 2, 2), mesh_dim_names=("dp", "tp"))
WAYS = ["fsdp", "hsdp", "fsdp+tp", "plain"]
TYPES = [
    *(torch.bool, torch.uint8, torch.int8, torch.int16, torch.uint16, torch.int32, torch.int64, torch.float16, torch.bfloat16),
    *(torch.float32, torch.float64, torch.complex64, torch.float8_e4m3fn, torch.float8_e5m2, torch.float8_e4m3fnuz),
]
steps = itertools.count(1)


def bits(tensor):
    if isinstance(tensor, DTensor):
        tensor = tensor.full_tensor()
    return tensor.detach().resolve_conj().flatten().clone(memory_format=torch.contiguous_format).view(torch.uint8).tolist()


def frozen(value):
    """Something that is equal only for the same types and bits."""
    if isinstance(value, torch.Tensor):
        return str(value.dtype), tuple(value.shape), bits(value)
    if isinstance(value, dict):
        return type(value).__name__, [(repr(key), frozen(item)) for key, item in value.items()]
    if isinstance(value, list | tuple):
        return type(value).__name__, [frozen(item) for item in value]
    if isinstance(value, np.ndarray):
        return value.dtype.name, value.tolist()
    return repr(value)


def noise(shape, dtype=torch.float32, seed=0):
    """Any bits, the same on all ranks."""
    size = torch.Size(shape).numel() * dtype.itemsize
    cells = torch.randint(2 if dtype == torch.bool else 256, [size], dtype=torch.uint8, generator=torch.Generator().manual_seed(seed))
    return cells.view(dtype).reshape(shape) if size else torch.empty(shape, dtype=dtype)


def spread(whole, mesh, *placements):
    return distribute_tensor(whole, mesh, placements, src_data_rank=None)


def training(way, seed):
    """A model with tied weights, uneven and empty shards and a frozen parameter, and an optimizer that has not stepped."""
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Embedding(11, 5), nn.Linear(5, 8), nn.Linear(8, 5), nn.LayerNorm(5), nn.Linear(5, 11))
    model[4].weight = model[0].weight
    model[3].bias.requires_grad = False
    if way == "fsdp+tp":
        # The other layers end on the mesh "dp" alone, which does not say that "tp" repeats them.
        parallelize_module(model, GRID["tp"], {"1": ColwiseParallel(), "2": RowwiseParallel()})
    if way != "plain":
        fully_shard(model, mesh={"fsdp": LINE, "hsdp": GRID, "fsdp+tp": GRID["dp"]}[way])
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01 * (1 + seed))
    return {"model": model, "optimizer": optimizer, "schedule": torch.optim.lr_scheduler.MultiStepLR(optimizer, [1, 2 + seed])}


def train(state):
    state["model"](torch.arange(11)).square().mean().backward()
    state["optimizer"].step()
    state["optimizer"].zero_grad()
    state["schedule"].step()


def contents(state):
    return frozen({key: holder.state_dict() for key, holder in state.items()})


def placed(seed):
    """Pairs of a whole tensor and its DTensor, in each layout. Another seed turns the layouts round."""
    rows, columns, same = Shard(0), Shard(1), Replicate()
    layouts = [(LINE, it) for it in (rows, columns, same)] + [(GRID, *it) for it in itertools.product((rows, columns, same), repeat=2)]
    layouts += [(GRID, _StridedShard(0, split_factor=2), rows), (GRID["tp"], rows), (GRID["dp"], columns), (GRID["dp"], same)]
    layouts += [(LINE, _StridedShard(1, split_factor=3)), (GRID, _StridedShard(1, split_factor=2), _StridedShard(0, split_factor=3))]
    layouts += [(DeviceMesh("cpu", [2, 1]), rows), (DeviceMesh("cpu", [3, 1]), same)]
    pairs = {}
    for shape in [(12, 36), (7, 5), (1, 2), (0, 3), (24, 700)]:
        for index in range(len(layouts)):
            whole = noise(shape, seed=index)
            pairs[f"{shape} {index}"] = whole, spread(torch.zeros(shape) if seed else whole, *layouts[(index + seed) % len(layouts)])
    for dtype in TYPES:
        whole = noise((7, 4), dtype)
        shard = (noise((7, 4), dtype, seed=1) if seed else whole).split(-(-7 // SIZE))[RANK : RANK + 1] or [whole[:0]]
        pairs[str(dtype)] = whole, DTensor.from_local(shard[0], LINE, [rows], shape=whole.shape, stride=whole.stride())
    return pairs


def views(seed):
    table, tied = noise((6, 8), seed=seed), noise((3, 3), seed=seed + 1)
    return {
        "transposed": noise((4, 5), torch.bfloat16, seed).t(),
        "gaps": table[::2, 1:6],
        "between": table[1::2],
        "within": table[1, 2:4],
        "expanded": noise((1, 3), seed=seed).expand(4, 3),
        "conjugate": noise((3,), torch.complex64, seed).conj(),
        "channels": noise((2, 3, 4, 5), seed=seed).to(memory_format=torch.channels_last),
        "tied": [tied, nn.Parameter(tied)],
        "scalars": {str(dtype): noise((), dtype, seed) for dtype in TYPES},
        "empty": torch.empty(0, 2),
        "numpy": np.arange(6.0).reshape(2, 3).T + seed,
    }


def plain_values():
    keys = [0, "0", "#0", -1, "", "%", "a/b", "a.b", "%2f;", "\n\0", "\udc80", "ü雪", (1, "x"), None, 2.5, "/#keys "]
    keys += ["long" * 99, "long" * 99 + "er", "雪" * 99]
    values = [None, True, 2**80, -0.0, 0.1, float("inf"), float("nan"), 1j, "\0\udc80", b"\xff", {1, 2}, torch.Size([2]), torch.bfloat16]
    return {
        "keys": {key: {"number": index, key: torch.tensor(index)} for index, key in enumerate(keys)} | {"a": {"b": 1}},
        "values": [*values, np.float32(0.1), np.int64(3), (), [], ("list", [("tuple",)])],
        "nested": [{"a": ({}, collections.Counter("aab"))}, collections.OrderedDict(b=1, a=2)],
        7: random.Random(1).getstate(),
    }


class Ranks(unittest.TestCase):
    def same(self, one, other):
        # A difference of such long lists would take minutes to print.
        self.assertTrue(one == other, f"{str(one)[:2000]}\n{str(other)[:2000]}")

    def refused(self, words, call, *arguments):
        with self.assertRaisesRegex(sheaf.Invalid, words) as caught:
            call(job, *arguments)
        said = [None] * SIZE
        dist.all_gather_object(said, str(caught.exception))
        self.assertEqual(set(said), {said[0]})

    def save_is_refused(self, words, state):
        self.refused(words, save, "refused", 1, state)
        self.refused(words, lambda job: begin_save(job, "refused", 1, state).wait())
        with self.assertRaises(sheaf.NotCommitted):
            load_into(job, "refused", {})

    def load_is_refused(self, words, saved, state):
        save(job, "other", next(steps), saved)
        self.refused(words, load_into, "other", state)
        self.refused(words, resume, "other", state)

    def holds(self, file, wholes):
        """The file has these tensors, for a reader that knows nothing of PyTorch."""
        arrays = job.load(file, names=wholes)
        for name, whole in wholes.items():
            self.same((name, arrays[name].shape, list(arrays[name].tobytes())), (name, whole.shape, bits(whole)))


class Saving(Ranks):
    def test_training_goes_on_from_a_checkpoint_as_if_it_had_not_stopped(self):
        for way in WAYS:
            state = training(way, 0)
            save(job, way, 1, state)
            self.holds(way, {f"model/{name}": whole for name, whole in training("plain", 0)["model"].state_dict().items()})
            unstepped = contents(state)
            train(state)
            saving, truth = begin_save(job, way, 2, state), contents(state)
            train(state)
            saving.wait()
            save(job, f"{way} truth", 1, {"text": repr(truth)})

            again = training(way, 1)
            self.assertEqual(load_into(job, way, again), 2)
            self.same(contents(again), truth)
            train(again)
            self.same(contents(again), contents(state))
            self.assertEqual(load_into(job, way, again, step=1), 1)
            self.same(contents(again), unstepped)

    def test_every_layout_and_type_is_stored_in_its_global_order(self):
        pairs = placed(0)
        save(job, "layouts", 1, {name: tensor for name, (_, tensor) in pairs.items()})
        self.holds("layouts", {name: whole for name, (whole, _) in pairs.items()})
        self.assertEqual(job.find("layouts").arrays["torch.bfloat16"].dtype, sheaf._types.dtype_of("bfloat16"))

    def test_uneven_strided_shards_are_read_as_their_maker_cut_them(self):
        for rows in range(1, 16):
            torch.manual_seed(rows)
            layer = nn.Linear(2, rows, bias=False)
            whole = layer.weight.detach().clone()
            fully_shard(parallelize_module(layer, GRID["tp"], ColwiseParallel()), mesh=GRID["dp"])
            save(job, "strided", rows, {"fsdp": layer.weight, "spread": spread(whole, GRID, *layer.weight.placements)})
            self.holds("strided", {"fsdp": whole, "spread": whole})

    def test_a_shard_that_can_be_read_in_two_ways_is_not_guessed(self):
        # That takes 12 ranks. Of 27 rows, rank (2, 2) has row 20 if FSDP has cut them, and row 26 if `distribute_tensor` has.
        mesh = SimpleNamespace(shape=(3, 4), get_coordinate=lambda: (2, 2))
        placements = _StridedShard(0, split_factor=4), Shard(0)
        with self.assertRaisesRegex(ValueError, "do not say which cells"):
            boxes_of("t", SimpleNamespace(device_mesh=mesh, placements=placements, shape=(27,), ndim=1, _spec=None), (1,))

    def test_views_and_plain_values_are_saved(self):
        save(job, "values", 1, {"views": views(0)} | plain_values())
        self.holds("values", {f"views/{name}": view for name, view in views(0).items() if isinstance(view, torch.Tensor)})

    def test_the_stored_scheme_is_that_of_version_1(self):
        # Checkpoints like this one exist. If this must change, so must the version, and the old one must still load.
        sharded = spread(torch.ones(6, dtype=torch.uint8), LINE, Shard(0))
        save(job, "scheme", 1, {"a/b": {0: (sharded, (b"x", 1.5))}, "": torch.ones(2, dtype=torch.float8_e4m3fnuz)})
        found = job.find("scheme")
        self.assertEqual({name: array.dtype.name for name, array in found.arrays.items()}, {"%": "uint8", "a%2f;b/#0/#0": "uint8"})
        described = {
            "#sheaf.torch": 1,
            "%": '["tensor", "float8_e4m3fnuz"]',
            "a%2f;b": '["dict", "dict"]',
            "a%2f;b/#keys " + hashlib.sha256(b"[0]").hexdigest()[:32]: "[0]",
            "a%2f;b/#0": '["tuple", 2]',
            "a%2f;b/#0/#0": '["dtensor", "uint8", "[6] S(0)"]',
            "a%2f;b/#0/#1": '["value", ["tuple", ["bytes", "78"], 1.5]]',
        }
        self.assertEqual(found.attrs, described)

    def test_each_rank_gets_its_own_values_back(self):
        generator = torch.Generator().manual_seed(RANK)
        own = {"place": RANK, "seen": torch.arange(RANK)}
        save(job, "own", 1, {"generator": PerRank(generator), "own": PerRank(own), "by key": {RANK: torch.tensor(RANK)}, "epoch": 3})
        state = {"generator": PerRank(torch.Generator()), "own": PerRank({}), "by key": {RANK: torch.tensor(-1)}}
        load_into(job, "own", state)
        self.same(bits(torch.rand(4, generator=state["generator"].value)), bits(torch.rand(4, generator=generator)))
        self.same(frozen([state["own"].value, state["by key"]]), frozen([own, {RANK: torch.tensor(RANK)}]))
        self.assertTrue(state["own"].is_loaded)

    def test_stages_of_a_pipeline_save_their_own_layers(self):
        mesh = init_device_mesh("cpu", (2, SIZE // 2), mesh_dim_names=("pp", "dp"))
        stage = mesh.get_coordinate()[0]
        save(job, "stages", 1, {"model": {stage: spread(noise((5, 2), seed=stage), mesh["dp"], Shard(0))}})
        self.holds("stages", {f"model/#{it}": noise((5, 2), seed=it) for it in range(2)})
        state = {"model": {stage: spread(torch.zeros(5, 2), mesh["dp"], Shard(1))}}
        load_into(job, "stages", state)
        self.same(bits(state["model"][stage]), bits(noise((5, 2), seed=stage)))
        self.refused("different keys", load_into, "stages", {"model": {}})
        # Without that name, the stages look like replicas, but are found not to be.
        other = init_device_mesh("cpu", (2, SIZE // 2), mesh_dim_names=("stage", "dp"))
        self.save_is_refused("replicas", {stage: spread(noise((5, 2)), other["dp"], Shard(0))})

    def test_keys_that_only_some_ranks_had_load_only_if_all_are_asked_for(self):
        saved = {"log": {"epoch": 3} | ({"best": 0.5} if RANK == 0 else {})}
        for log in {}, {"epoch": 0}, {"epoch": 0, "best": 9}, PerRank({"epoch": 0}):
            self.load_is_refused("different keys", saved, {"log": log})
        log = PerRank({"epoch": 0, "best": 9})
        load_into(job, "other", {"log": log})
        self.assertEqual(log.value, {"epoch": 3, "best": 0.5})

    def test_ranks_that_differ_where_they_should_not_are_refused(self):
        self.save_is_refused("different values for generator", {"generator": torch.Generator().manual_seed(RANK)})
        self.save_is_refused("disagree.*log/loss", {"log": {"loss": RANK / 2}})
        self.save_is_refused("disagree", {"t": torch.ones(1) if RANK else 1.0})
        self.save_is_refused("different values for t", {"t": DTensor.from_local(torch.tensor([RANK]), LINE, [Replicate()])})
        self.save_is_refused("disagree", {"t": spread(torch.ones(6, 6), LINE, Shard(RANK == 1))})
        cells = torch.ones(5000, dtype=torch.float64)
        for odd in -cells, cells.index_fill(0, torch.tensor(9), 2), cells.index_fill(0, torch.tensor(4999), 2):
            local = odd if RANK == 3 else cells
            self.save_is_refused("replicas", {"t": DTensor.from_local(local, GRID, [Replicate(), Shard(0)])})
            self.save_is_refused("replicas", {"t": DTensor.from_local(local, GRID["dp"], [Shard(0)])})

    def test_what_one_rank_cannot_save_is_refused_on_all(self):
        class Subclass(torch.Tensor):
            pass

        loop = {}
        loop["loop"] = loop
        uneven = DTensor.from_local(torch.ones(3), LINE, [Shard(0)], shape=torch.Size([2 * SIZE]), stride=(1,))
        for words, value in {
            "Partial": DTensor.from_local(torch.ones(2), LINE, [Partial()]),
            "give it another": uneven,
            "meta device": torch.empty(2, device="meta"),
            "sparse": torch.eye(2).to_sparse(),
            "Subclass": torch.ones(2).as_subclass(Subclass),
            "bad/#0 is or holds a object.*pickled": [object()],
            "is or holds a Colour": enum.IntEnum("Colour", "red").red,
            "key of type object": {object(): 1},
            "recursion": loop,
            "8 axes": torch.ones([1] * 9),
        }.items():
            self.save_is_refused(f"rank 1.*{words}", {"good": torch.ones(2)} | ({"bad": value} if RANK == 1 else {}))
        self.save_is_refused("must be a dictionary", [1])
        with sheaf.Job.alone() as alone, self.assertRaisesRegex(sheaf.Invalid, "the job has 1"):
            save(alone, f"alone {RANK}", 1, {"t": spread(torch.ones(6), LINE, Shard(0))})

    def test_a_state_that_does_not_match_is_refused_and_left_as_it_was(self):
        saved = {"n": 1, "good": torch.ones(2), "part": {"t": spread(torch.ones(4, 2), LINE, Shard(0))}}
        for words, part in {
            "part/t as torch.float64": {"t": torch.zeros(4, 2, dtype=torch.float64)},
            r"\[2, 4\]": {"t": torch.zeros(2, 4)},
            "asks for part/u": {"t": torch.zeros(4, 2), "u": torch.zeros(1)},
            "has the tensor part/t": {"number": 1},
            "put the optimizer itself": {},
            "is a int": {"t": 0},
            "is a Tensor": torch.zeros(1),
            "Partial": {"t": DTensor.from_local(torch.zeros(4, 2), LINE, [Partial()])},
        }.items():
            state = {"n": 0, "good": torch.zeros(2)} | ({"part": part} if RANK == 1 else {})
            self.load_is_refused(f"rank 1.*{words}", saved, state)
            self.assertEqual((state["n"], state["good"].tolist()), (0, [0, 0]))
        job.save("arrays", 1, {"t": np.ones(2)})
        self.refused("not saved by sheaf.torch", load_into, "arrays", {"t": torch.zeros(2)})

    def test_a_load_that_one_rank_cannot_finish_fails_on_all(self):
        saved, tied = {"a": torch.ones(2), "b": torch.arange(2.0)}, torch.zeros(2)
        self.load_is_refused("rank 1.*shares memory", saved, {"a": tied, "b": tied if RANK == 1 else tied.clone()})
        self.load_is_refused("shares memory", saved, {"b": torch.zeros(1).expand(2)})

        class Fussy:
            def state_dict(self):
                return {"n": 1}

            def load_state_dict(self, state):
                if RANK == 1:
                    raise KeyError("not today")

        self.load_is_refused("rank 1.*not today", {"it": Fussy()}, {"it": Fussy()})

    def test_an_optimizers_state_keeps_its_type(self):
        def made():
            parameter = nn.Parameter(torch.ones(3, dtype=torch.bfloat16))
            parameter.grad = torch.ones_like(parameter)
            return torch.optim.NAdam([parameter])

        stepped, fresh = made(), made()
        stepped.step()
        save(job, "nadam", 1, {"optimizer": stepped})
        self.assertEqual(resume(job, "nadam", {"optimizer": fresh}), 1)
        self.same(frozen(fresh.state_dict()), frozen(stepped.state_dict()))
        self.assertEqual(resume(job, "never saved", {"optimizer": fresh}), 0)

    def test_a_tensor_can_grow_after_a_save_and_a_load(self):
        state = {"t": torch.ones(2)}
        save(job, "grows", 1, state)
        resume(job, "grows", state)
        self.assertEqual(state["t"].resize_(1000)[:2].tolist(), [1, 1])

    def test_a_negated_view_does_not_lose_its_sign(self):
        negated = torch.tensor([1 + 2j]).conj().imag
        self.refused("negated view", lambda job: job.save("negated", 1, {"t": negated}))
        save(job, "negated", 1, {"t": negated})
        self.assertEqual(job.load("negated")["t"].tolist(), [-2])

    def test_a_read_only_array_must_have_the_saved_values(self):
        self.load_is_refused("read-only", {"t": np.ones(3)}, {"t": np.broadcast_to(np.zeros(3), 3)})

    def test_state_dictionaries_of_pytorchs_own_helper_are_saved(self):
        state = training("fsdp", 0)
        train(state)
        model, optimizer = get_state_dict(state["model"], state["optimizer"])
        save(job, "helper", 1, {"model": model, "optimizer": optimizer, "truth": repr(frozen([model, optimizer]))})


class Restarting(Ranks):
    def test_each_way_of_training_loads_into_each_other(self):
        for saved, way in itertools.product(WAYS, repeat=2):
            state, truth = training(way, 1), {"text": ""}
            self.assertEqual(load_into(job, saved, state), 2)
            load_into(job, f"{saved} truth", truth)
            self.same(repr(contents(state)), truth["text"])
            train(state)

    def test_an_optimizers_dictionary_without_tensors_is_filled_or_refused(self):
        state, truth = training("plain", 1), {"text": ""}
        dictionaries = {key: holder.state_dict() for key, holder in state.items()}
        self.refused("put the optimizer itself", load_into, "fsdp", dictionaries)
        load_into(job, "plain", dictionaries)
        load_into(job, "plain truth", truth)
        self.same(repr(frozen(dictionaries)), truth["text"])

    def test_state_dictionaries_of_pytorchs_own_helper_load(self):
        fresh = training("hsdp", 1)
        holders = fresh["model"], fresh["optimizer"]
        state = dict(zip(["model", "optimizer"], get_state_dict(*holders), strict=True), truth=None)
        load_into(job, "helper", state)
        set_state_dict(*holders, model_state_dict=state["model"], optim_state_dict=state["optimizer"])
        self.same(repr(frozen(list(get_state_dict(*holders)))), state["truth"])

    def test_every_layout_loads_into_another(self):
        pairs = placed(5)
        load_into(job, "layouts", {name: tensor for name, (_, tensor) in pairs.items()})
        for name, (whole, tensor) in pairs.items():
            if tensor.device_mesh.get_coordinate() is not None:
                truth = spread(whole.view(torch.uint8) if name.startswith("torch.") else whole, tensor.device_mesh, *tensor.placements)
                self.same((name, bits(tensor.to_local())), (name, bits(truth.to_local())))

    def test_views_are_filled_in_place_and_plain_values_come_back_as_they_were(self):
        given = views(9)
        state = {"views": dict(given), "keys": {}, "values": None, "nested": [], 7: ()}
        load_into(job, "values", state)
        self.same(frozen(given), frozen(views(0)))
        self.same(frozen(state), frozen({"views": views(0)} | plain_values()))

    def test_values_of_each_rank_are_not_handed_to_other_ranks(self):
        self.refused("generator has a value for each of 6 ranks", load_into, "own", {"generator": PerRank(torch.Generator())})
        self.refused("has a PerRank", load_into, "own", {"generator": torch.get_rng_state()})
        state = {"own": PerRank("fresh", optional=True), "epoch": 0}
        load_into(job, "own", state)
        self.assertEqual((state["own"].value, state["own"].is_loaded, state["epoch"]), ("fresh", False, 3))


# After a failure on one rank, the others could only wait for it. torchrun ends them.
passed = unittest.main(exit=False, failfast=True, verbosity=2 * (RANK == 0)).result.wasSuccessful()
if not passed:
    raise SystemExit(1)
job.leave()
dist.destroy_process_group()
