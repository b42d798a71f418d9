"""One rank of a Python job whose arrays are on a GPU, and come through DLPack."""

import ctypes
import gc
import unittest
import weakref

import numpy as np

import sheaf

ON_DEVICE, MANAGED = 0, 4
model = ctypes.CDLL("libmodel.so")
model.model_allocate.restype = ctypes.c_void_p
model.model_allocate.argtypes = ctypes.c_size_t, ctypes.c_int
model.model_copy.argtypes = ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t
model.model_launch.argtypes = ctypes.c_void_p, ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t
content_of = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_char_p)(("PyCapsule_GetPointer", ctypes.pythonapi))


class OnGpu:
    """An array of a library that knows only DLPack's first version. Numpy makes its capsules, and never touches it."""

    def __init__(self, like, place=ON_DEVICE, view=lambda cells: cells, address=None):
        self.like, self.place, self.view = like, place, view
        self.address = address or model.model_allocate(like.nbytes, place)
        self.memory = (ctypes.c_char * like.nbytes).from_address(self.address)

    def launch(self, cells):
        model.model_launch(self.address, self.place, cells.ctypes.data, cells.nbytes)
        return self

    def read(self):
        cells = np.empty_like(self.like)
        model.model_copy(cells.ctypes.data, self.address, cells.nbytes)
        return cells

    def __dlpack_device__(self):
        return 13 if self.place == MANAGED else 2, 0

    def capsule(self, is_writable=True, **version):
        cells = self.view(np.ndarray(self.like.shape, self.like.dtype, self.memory, strides=self.like.strides))
        cells.flags.writeable = is_writable
        capsule = cells.__dlpack__(**version)
        tensor = content_of(capsule, b"dltensor_versioned") + 32 if version else content_of(capsule, b"dltensor")
        ctypes.c_int.from_address(tensor + 8).value = self.__dlpack_device__()[0]
        return capsule

    def __dlpack__(self, stream=None):
        return self.capsule()


class ReadOnly(OnGpu):
    def __dlpack__(self, stream=None, max_version=None):
        return self.capsule(is_writable=False, max_version=max_version)


def noise(shape, dtype, seed):
    cells = np.random.default_rng(seed).integers(2 if dtype is bool else 256, size=np.prod(shape, dtype=int) * np.dtype(dtype).itemsize)
    return cells.astype(np.uint8).view(dtype).reshape(shape)


class Ranks(unittest.TestCase):
    def test_blocks_with_halos_in_either_order(self):
        whole = noise((40 * job.size, 50), np.int64, 1)
        for step, order in enumerate("CF", 1):
            held = np.asarray(np.pad(whole[40 * job.rank :][:40], 2, constant_values=-1), order=order)
            field = OnGpu(held).launch(held)
            arrays = {"t": sheaf.Block(field, whole.shape, (40 * job.rank, 0), halo=2, order=order)}
            saving = job.begin_save("blocks", step, arrays)
            field.launch(np.full_like(held, -1))
            saving.wait()
            np.testing.assert_array_equal(job.load("blocks")["t"], whole)
            job.load_into("blocks", arrays)
            np.testing.assert_array_equal(field.read(), held)

    def test_whole_arrays_of_each_type(self):
        wanted = {np.dtype(it).name: noise((7, 5), it, 2) for it in (bool, np.int8, np.uint16, np.float16, np.float64, np.complex64)}
        wanted |= {"scalar": noise((), np.int32, 3), "fortran": np.asfortranarray(wanted["int8"])}
        arrays = {name: OnGpu(cells).launch(cells) for name, cells in wanted.items()}
        job.save("whole", 1, wanted if job.rank else arrays)
        loaded = job.load("whole")
        for name, cells in wanted.items():
            self.assertEqual((loaded[name].dtype, loaded[name].tobytes()), (cells.dtype, cells.tobytes()))
            arrays[name].launch(np.zeros_like(cells))
        job.resume("whole", arrays)
        self.assertEqual([it.read().tobytes() for it in arrays.values()], [it.tobytes() for it in wanted.values()])

    def test_managed_memory_may_have_gaps(self):
        cells = noise((9, 8), np.int32, 4)
        job.save("managed", 1, {"m": OnGpu(cells, MANAGED, lambda it: it[:, ::2]).launch(cells)})
        np.testing.assert_array_equal(job.load("managed")["m"], cells[:, ::2])

    def test_what_is_lent_is_kept(self):
        cells = noise(1000, np.int32, 5)
        array = OnGpu(cells).launch(cells)
        memory = weakref.ref(array.memory)
        saving = job.begin_save("lent", 1, {"a": array}, snapshot=False)
        del array
        gc.collect()
        self.assertIsNotNone(memory())
        saving.wait()
        np.testing.assert_array_equal(job.load("lent")["a"], cells)

    def test_mistakes_fail_on_all_ranks(self):
        cells = noise((9, 8), np.int32, 6)
        job.save("mistakes", 1, {"a": ReadOnly(cells).launch(cells)})
        mistakes = {
            "read-only": ReadOnly(cells),
            "must be contiguous": OnGpu(np.tile(cells, 2), view=lambda it: it[:, ::2]),
            "CUDA does not know": OnGpu(cells, address=cells.ctypes.data),
        }
        for why, array in mistakes.items():
            with self.assertRaisesRegex(sheaf.Invalid, why):
                job.load_into("mistakes", {"a": array if job.rank else cells})


model.model_start()
with sheaf.Job.join() as job:
    unittest.main(failfast=True)
