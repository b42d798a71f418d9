"""Random nested states, which differ between ranks, come back with every bit and type, or are refused.

Each rank runs this for test_torch.py: `sheaf run -n 3 -- python torch_states.py FIRST_SEED COUNT`. A state is a pair: what
the program has at its start, and what it has when it saves. The resume is given the first, and must make the second of it.
"""

import collections
import random
import sys
import warnings

import numpy as np
import torch
from torch import nn

import sheaf
from sheaf.torch import PerRank, resume, save

warnings.simplefilter("error")
TYPES = [torch.bool, torch.uint8, torch.int64, torch.float16, torch.bfloat16, torch.float32, torch.float64, torch.complex64]
PLAIN = [None, True, 1, 0, 2**70, 0.0, -0.0, 1.0, float("nan"), "", "text", b"\xff", 1j, {1, 2}, (1, "a"), [], [0.5], np.float32(0.1)]
KEYS = ["a", "b", "c/d", "", 0, 7, (1, "x"), None]


class Factored(torch.optim.Optimizer):
    """Its state has tensors of other types than its parameter's, at some depth, and a text."""

    def step(self):
        for parameter in self.param_groups[0]["params"]:
            wide = parameter.grad.double() / 3
            self.state[parameter] = {"factors": [wide.float(), {"inner": (wide,)}], "count": torch.tensor(7), "kind": "left"}


class Exporting(Factored):
    def state_dict(self):
        return super().state_dict() | {"version": 2}


class Wrapper:
    def __init__(self, inner):
        self.inner = inner

    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, state):
        self.inner.load_state_dict(state, **({"strict": False} if isinstance(self.inner, nn.Module) else {}))


class States:
    """Makes pairs. All ranks draw alike, and what differs between them comes from `rank`. `is_doubtful` allows a refusal."""

    def __init__(self, seed, rank, size):
        self.draw, self.rank, self.size, self.is_doubtful = random.Random(seed), rank, size, False

    def noise(self, shape, dtype, salt):
        generator = torch.Generator().manual_seed(self.draw.getrandbits(30) + salt)
        count = torch.Size(shape).numel() * dtype.itemsize
        cells = torch.randint(2 if dtype == torch.bool else 256, [count], dtype=torch.uint8, generator=generator)
        return cells.view(dtype).reshape(shape) if count else torch.empty(shape, dtype=dtype)

    def pair(self, depth, salt):
        """`salt` is 0 where all ranks must have the same values."""
        leaves = [self.tensor, self.array, self.plain, self.generator, self.optimizer, self.model, self.grown, self.aliases]
        branches = [self.dictionary, self.sequence, self.per_rank, self.stages, self.uneven]
        return self.draw.choice(leaves + branches * (2 if depth else 0))(depth - 1, salt)

    def tensor(self, _, salt):
        shape, dtype = self.draw.choice([(), (0,), (1,), (5,), (3, 4)]), self.draw.choice(TYPES)
        fresh, saved = self.noise(shape, dtype, 0), self.noise(shape, dtype, salt)
        return (fresh.t(), saved.t()) if self.draw.random() < 0.3 else (fresh, saved)

    def array(self, _, salt):
        way, dtype = self.draw.randrange(5), self.draw.choice([torch.int64, torch.float32])
        fresh, saved = self.noise((3, 4), dtype, 0).numpy(), self.noise((3, 4), dtype, salt).numpy()
        if way == 4:
            return np.broadcast_to(saved.copy(), (3, 4)), saved
        ways = [np.copy, np.transpose, np.flip, lambda it: it.astype(it.dtype.newbyteorder(">"))]
        return ways[way](fresh), ways[way](saved)

    def plain(self, _, salt):
        fresh, saved = self.draw.choice(PLAIN), PLAIN[(self.draw.randrange(99) + salt) % len(PLAIN)]
        return [list(it) if type(it) is list else it for it in (fresh, saved)]

    def generator(self, _, salt):
        return torch.Generator(), torch.Generator().manual_seed(self.draw.getrandbits(30) + salt)

    def optimizer(self, _, salt):
        kind, dtype = self.draw.choice([torch.optim.NAdam, Factored, Exporting]), self.draw.choice([torch.bfloat16, torch.float32])
        steps = self.draw.choice([(0, 1), (0, 1), (1, 0), (1, 2)])
        is_wrapped = self.draw.random() < 0.2
        # A wrapper hides that PyTorch converts the state, and that the state may shrink.
        self.is_doubtful |= is_wrapped

        def made(count):
            parameter = nn.Parameter(torch.ones(3, dtype=dtype))
            parameter.grad = torch.full_like(parameter, 0.3 + salt)
            optimizer = kind([parameter]) if kind is torch.optim.NAdam else kind([parameter], {})
            for _ in range(count):
                optimizer.step()
            # Through a wrapper, PyTorch's garbling of a text cannot be told from an object's own change of a plain value.
            for state in optimizer.state.values() if is_wrapped else ():
                state.pop("kind", None)
            return Wrapper(optimizer) if is_wrapped else optimizer

        if self.draw.random() < 0.2:
            self.is_doubtful, steps = True, (0, self.rank % 2)
        return [made(count) for count in steps]

    def model(self, _, salt):
        names = self.draw.choice([("ab", "ab")] * 5 + [("abc", "ab"), ("a", "ab"), ("ac", "ab")])
        self.is_doubtful |= names[0] != names[1]
        wrap = self.draw.choice([Wrapper, lambda it: it])
        layers = [{name: nn.Parameter(self.noise((2,), torch.float32, salt)) for name in own} for own in names]
        return [wrap(nn.ParameterDict(own)) for own in layers]

    def grown(self, depth, salt):
        """An empty container gets what the program has put in it."""
        items = [self.draw.choice([self.tensor, self.plain])(depth, salt)[1] for _ in range(self.draw.randrange(3))]
        return self.draw.choice([({}, dict(zip(KEYS, items, strict=False))), ([], items)])

    def aliases(self, depth, salt):
        """The program begins with one object under two names."""
        maker = self.draw.choice([self.tensor, self.grown, self.grown, self.generator])
        start = self.draw.getstate()
        fresh, saved = maker(depth, salt)
        if self.draw.random() < 0.3:
            return [fresh, fresh], [saved, saved]
        self.draw.setstate(start)
        self.is_doubtful |= maker != self.grown
        return [fresh, fresh], [saved, maker(depth, salt + 1)[1]]

    def dictionary(self, depth, salt):
        kind = self.draw.choice([dict, collections.OrderedDict])
        pairs = {key: self.pair(depth, salt) for key in self.draw.sample(KEYS, self.draw.randrange(4))}
        return [kind((key, pair[side]) for key, pair in pairs.items()) for side in (0, 1)]

    def sequence(self, depth, salt):
        kind, pairs = self.draw.choice([list, tuple]), [self.pair(depth, salt) for _ in range(self.draw.randrange(4))]
        return [kind(pair[side] for pair in pairs) for side in (0, 1)]

    def per_rank(self, depth, salt):
        optional = self.draw.random() < 0.5
        return [PerRank(it, optional) for it in self.pair(depth, salt + self.rank)]

    def stages(self, depth, salt):
        """Each rank has a tensor that no other has."""
        pairs = {f"layer {self.rank}": self.tensor(depth, salt + self.rank), "all": self.pair(depth, salt)}
        return [{key: pair[side] for key, pair in pairs.items()} for side in (0, 1)]

    def uneven(self, depth, salt):
        """Ranks begin alike, and some gain, lose or exchange a key."""
        self.is_doubtful = True
        pairs = {"epoch": self.plain(depth, salt), "seen": self.tensor(depth, salt), "best": self.plain(depth, salt)}
        choices = [[], ["epoch"], ["seen"], ["best"], ["epoch", "seen"], ["epoch", "best"], ["epoch", "seen", "best"]]
        fresh, odd, odd_rank = self.draw.choice(choices), self.draw.choice(choices), self.draw.randrange(self.size)
        saved = odd if self.rank == odd_rank else fresh
        return {key: pairs[key][0] for key in fresh}, {key: pairs[key][1] for key in saved}


def frozen(value):
    """Something that is equal only for the same types and bits."""
    if isinstance(value, torch.Tensor):
        cells = value.detach().flatten().clone(memory_format=torch.contiguous_format)
        return str(value.dtype), tuple(value.shape), cells.view(torch.uint8).tolist() if cells.numel() else []
    if isinstance(value, np.ndarray):
        return value.dtype.str, value.shape, value.tobytes()
    if isinstance(value, dict):
        return type(value).__name__, {repr(key): frozen(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return type(value).__name__, [frozen(item) for item in value]
    if isinstance(value, PerRank):
        return "PerRank", frozen(value.value)
    if isinstance(value, torch.Generator):
        return "Generator", hash(value.get_state().numpy().tobytes())
    return frozen(value.state_dict()) if hasattr(value, "state_dict") else (type(value).__name__, repr(value))


def outcome(job, seed):
    states = States(seed, job.rank, job.size)
    fresh, saved = ({"part": it} for it in states.pair(3, 0))
    truth = frozen(saved)
    try:
        save(job, "states", seed, saved)
        assert resume(job, "states", fresh) == seed
    except sheaf.Invalid as error:
        assert states.is_doubtful, f"seed {seed} is refused: {error}"
        return "refused"
    assert frozen(fresh) == truth, f"seed {seed}, rank {job.rank}:\n{truth}\n{frozen(fresh)}"
    return "exact"


with sheaf.Job.join() as job:
    first, count = map(int, sys.argv[1:])
    outcomes = collections.Counter(outcome(job, seed) for seed in range(first, first + count))
    if job.rank == 0:
        print(outcomes["exact"], outcomes["refused"])
