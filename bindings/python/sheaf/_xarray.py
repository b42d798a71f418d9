"""`xarray.open_dataset(name, engine="sheaf")`.

A dataset is pinned to one checkpoint when it is opened. Its arrays hold only that pin and the place
of the store, so they can be pickled, and every read gives that checkpoint's cells or raises.
"""

import os
from collections.abc import Iterable
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends import AbstractDataStore, BackendArray, BackendEntrypoint
from xarray.backends.store import StoreBackendEntrypoint
from xarray.core import indexing

from ._job import Checkpoint, Cluster, cluster_file
from ._native import store_path
from ._pool import with_job
from ._selection import Indices, read_cells


def _location(cluster: Cluster) -> str | None:
    """Where the store is now, for workers that have another environment or working directory."""
    return cluster_file(cluster or store_path())


class _LazyArray(BackendArray):
    def __init__(self, location: str | None, checkpoint: Checkpoint, name: str) -> None:
        self._location, self._checkpoint, self._name = location, checkpoint, name
        self.shape, self.dtype = checkpoint.arrays[name].shape, checkpoint.arrays[name].dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        key = type(key)(tuple(map(_plain_if_empty, key.tuple, self.shape)))
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._select)

    def _select(self, key: tuple[Any, ...]) -> NDArray[Any]:
        wanted = [_indices(at, length) for at, length in zip(key, self.shape)]
        cells = read_cells(self._checkpoint.arrays[self._name], wanted, self._read)
        dropped = [axis for axis, at in enumerate(key) if isinstance(at, int | np.integer)]
        return cells.squeeze(tuple(dropped))

    def _read(self, pieces: list[tuple[int, int]], buffer: memoryview) -> None:
        with_job(self._location, lambda job: job.read(self._checkpoint, pieces, buffer))


def _plain_if_empty(at: Any, length: int) -> Any:
    """xarray's adapter fails on a slice that is empty and has a negative step."""
    return slice(0, 0) if isinstance(at, slice) and not range(length)[at] else at


class _LazySelection(indexing.LazilyIndexedArray):
    """xarray's own takes an empty slice such as `[-9::-1]` of five cells for all of them."""

    __slots__ = ()

    def _updated_key(self, new_key: indexing.ExplicitIndexer) -> Any:
        plain = tuple(map(_plain_if_empty, new_key.tuple, self.shape))
        return super()._updated_key(type(new_key)(plain))


def _indices(at: int | slice | NDArray[np.int64], length: int) -> Indices:
    """xarray has made steps positive, and has sorted lists."""
    if isinstance(at, slice):
        return range(length)[at]
    if isinstance(at, np.ndarray):
        if at.size and not 0 <= at[0] <= at[-1] < length:
            raise IndexError(f"not all of {at} are within an axis of {length} cells")
        return at
    index = range(length)[at]
    return range(index, index + 1)


def _as_cells(value: Any, dtype: np.dtype[Any]) -> Any:
    """Each number of an attribute as the nearest cell, unless that would make it infinite or zero. It then matches no cell."""
    numbers = np.asarray(value)
    if numbers.dtype.kind not in "iufc":
        return value
    with np.errstate(over="ignore", under="ignore"):
        cells = numbers.astype(dtype)
    is_held = (np.isfinite(cells) == np.isfinite(numbers)) & ((cells == 0) == (numbers == 0))
    return (cells if is_held.all() else np.where(is_held, cells, numbers))[()]


class _Store(AbstractDataStore):
    def __init__(self, location: str | None, checkpoint: Checkpoint) -> None:
        self._location, self._checkpoint = location, checkpoint

    def get_attrs(self) -> dict[str, Any]:
        return dict(self._checkpoint.attrs)

    def get_variables(self) -> dict[str, xr.Variable]:
        return {name: self._variable(name) for name in self._checkpoint.arrays}

    def _variable(self, name: str) -> xr.Variable:
        stored = self._checkpoint.arrays[name]
        dims = stored.dims or [f"{name}_dim_{axis}" for axis in range(len(stored.shape))]
        cells = _LazySelection(_LazyArray(self._location, self._checkpoint, name))
        attrs = dict(stored.attrs)
        if stored.dtype.kind == "c" and np.size(attrs.get("_FillValue", ())) == 2:
            # A save takes a pair for one complex number, and xarray would mask each of its parts.
            attrs["_FillValue"] = complex(*attrs["_FillValue"])
        encoding: dict[str, Any] = {"dtype": stored.dtype}
        if not np.issubdtype(stored.dtype, np.number):
            # To mask truths or texts, xarray would make objects of them. It fails on the types of ml_dtypes.
            for key in attrs.keys() & {"_FillValue", "missing_value"}:
                encoding[key] = attrs.pop(key)
        elif stored.dtype.kind in "fc":
            # Attributes are float64, and a fill value such as 1e20 would match no float32 cell.
            for key in attrs.keys() & {"_FillValue", "missing_value"}:
                attrs[key] = _as_cells(attrs[key], stored.dtype)
        return xr.Variable(dims, cells, attrs, encoding)


class _PinnedVariable(xr.Variable):
    """A variable whose dask array is named after its checkpoint.

    xarray derives that name from the arguments of `open_dataset`. Two datasets that were opened alike
    before and after a save would share it, and dask would take the cells of one for the other's.
    """

    __slots__ = ()

    def chunk(self, *args: Any, **kwargs: Any) -> Any:
        variable, options = self.to_base_variable(), kwargs.get("from_array_kwargs") or {}
        if name := options.get("name"):
            from dask.base import tokenize

            kwargs["from_array_kwargs"] = options | {"name": f"{name}{tokenize(variable)}"}
        return variable.chunk(*args, **kwargs)


class SheafBackend(BackendEntrypoint):
    """Opens a checkpoint, or the one that is newest now, and decodes it by the CF conventions.

    `cluster` is a folder or a cluster file, by default the one that the environment names.
    """

    description = "Open the named arrays of a Sheaf checkpoint"

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        checkpoint: int | None = None,
        cluster: Cluster = None,
        mask_and_scale: Any = True,
        decode_times: Any = True,
        decode_timedelta: Any = None,
        decode_coords: Any = True,
        concat_characters: Any = True,
        use_cftime: Any = None,
    ) -> xr.Dataset:
        file, location = os.fspath(filename_or_obj), _location(cluster)
        found = with_job(location, lambda job: job.find(file, checkpoint))
        if found.size and not found.arrays:
            raise ValueError(
                f"{file} has no named arrays; open a netCDF or HDF5 file through `sheaf mount`"
            )
        dataset = StoreBackendEntrypoint().open_dataset(
            _Store(location, found),
            drop_variables=drop_variables,
            mask_and_scale=mask_and_scale,
            decode_times=decode_times,
            decode_timedelta=decode_timedelta,
            decode_coords=decode_coords,
            # Texts are joined already. xarray would join texts of one letter again, and lose an axis.
            concat_characters=False,
            use_cftime=use_cftime,
        )
        for variable in dataset.variables.values():
            if type(variable) is xr.Variable:
                variable.__class__ = _PinnedVariable
            # Decoding may have put a selection of its own around the cells.
            cells: Any = variable._data
            if type(cells) is indexing.LazilyIndexedArray:
                cells.__class__ = _LazySelection
        dataset.encoding["checkpoint"] = found.number
        dataset.set_close(None)
        return dataset
