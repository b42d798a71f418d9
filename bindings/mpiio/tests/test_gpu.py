"""A buffer on a GPU is an error, and no crash. The driver is the stand-in of testing/gpu/."""

from pathlib import Path

from rig import Rig

GPU = Path(__file__).resolve().parents[3] / "testing/gpu"


class OnGpu(Rig):
    folder_format = "segments"

    def test_it_is_refused_and_managed_memory_is_not(self):
        self.succeeds("cc", "-shared", "-fPIC", "-Wl,-soname,libcuda.so.1", GPU / "stand_in.c", "-o", "libcuda.so.1")
        self.compile("mpicc.mpich", "on_gpu.c", f"-I{GPU}", "./libcuda.so.1", f"-Wl,-rpath,{self.dir}")
        self.job("mpich", 2, "./client", "sheaf:state")
        self.assertEqual(self.export("state").read_bytes(), b"on host\0" * 2)
