"""What `make install` leaves: the library's symbols, its debug information, the layer and the module file."""

import re

from rig import PREFIX, REPOSITORY, ClusterTest

LISTED = REPOSITORY / "bindings/install/symbols.txt"


class Installed(ClusterTest):
    folder_format = "segments"

    def exports(self, library):
        return sorted(line.split()[-1] for line in self.succeeds(f"nm -D --defined-only {library}").splitlines())

    def test_the_library_exports_the_listed_symbols_and_the_header_declares_them(self):
        # Programs are linked against every line of that list, so one may be added and never removed.
        listed = sorted(LISTED.read_text().split())
        self.assertEqual(self.exports(PREFIX / "lib/libsheaf.so"), listed)
        self.assertEqual(self.exports(PREFIX.parent / "debug/libsheaf.so"), listed)
        header = self.succeeds(f"cc -E -P {PREFIX}/include/sheaf.h")
        module = (PREFIX / "share/sheaf/sheaf.f90").read_text()
        declared = re.findall(r"\b(sheaf_\w+)\s*\(", header) + re.findall(r'name="(sheaf_fortran_\w+)"', module)
        inline = re.findall(r"static inline \w+ (sheaf_\w+)", header)
        self.assertEqual(sorted(name for name in declared if name not in inline), listed)

    def test_the_library_and_the_command_have_one_version_that_names_their_sources(self):
        (self.folder / "version.c").write_text("#include <sheaf.h>\n#include <stdio.h>\nint main(void) { puts(sheaf_version()); }")
        version = self.succeeds(f"cc version.c $(pkg-config --cflags --libs sheaf) && LD_LIBRARY_PATH={PREFIX}/lib ./a.out")
        self.assertRegex(version, r"^[0-9.]+\+([0-9a-f]{8}\.)?[0-9a-f]{8}\n$")
        self.assertEqual(self.succeeds("sheaf --version"), f"sheaf {version}")

    def test_a_program_that_is_linked_by_path_needs_only_the_soname(self):
        self.succeeds(f"cc {REPOSITORY}/examples/arrays.c -I{PREFIX}/include {PREFIX}/lib/libsheaf.so")
        self.assertIn("Shared library: [libsheaf.so.0]", self.succeeds("readelf -d a.out"))

    def test_a_program_that_was_linked_in_a_checkout_runs_with_the_installed_library(self):
        self.succeeds(f"cc {REPOSITORY}/examples/arrays.c -I{PREFIX}/include -L{PREFIX.parent}/debug -lsheaf")
        self.assertEqual(self.succeeds(f"LD_LIBRARY_PATH={PREFIX}/lib sheaf run -n 2 -- ./a.out"), "saved step 3\n")

    def test_a_save_with_a_full_heap_does_not_end_the_process(self):
        self.succeeds(f"cc {REPOSITORY}/bindings/tests/full_heap.c -I{PREFIX}/include {PREFIX}/lib/libsheaf.so")
        said = self.succeeds(f"LD_LIBRARY_PATH={PREFIX}/lib sheaf run -n 4 -- ./a.out")
        # OK or NO_MEMORY.
        self.assertIn(said, [f"{status} 0\n" * 4 for status in (0, 10)])

    def test_the_reserve_has_room_for_the_state_of_a_large_task(self):
        self.succeeds(f"cc {REPOSITORY}/bindings/tests/reserve_blocks.c {REPOSITORY}/bindings/mpiio/shim/reserve.c && ./a.out")

    def test_symbols_lie_beside_each_file_and_not_in_it(self):
        for file in PREFIX / "bin/sheaf", PREFIX / "lib/libsheaf.so.0", PREFIX / "lib/libsheaf_mpiio_mpich.so":
            self.assertNotRegex(self.succeeds(f"readelf -SW {file}"), r"\.symtab|\.debug_")
            self.assertIn(f"{file.name}.debug", self.succeeds(f"readelf -p .gnu_debuglink {file} | strings"))
            self.assertIn(".symtab", self.succeeds(f"readelf -SW {file.parent}/.debug/{file.name}.debug"))

    def test_the_module_file_is_all_that_a_user_needs(self):
        self.environment["PATH"] = "/usr/bin:/bin"
        del self.environment["PKG_CONFIG_PATH"]
        load = f". /usr/share/modules/init/sh && module use {PREFIX}/share/modulefiles && module load sheaf"
        said = self.succeeds(f"{load} && cc {REPOSITORY}/examples/arrays.c -lsheaf && sheaf run -n 2 -- ./a.out")
        self.assertEqual(said, "saved step 3\n")

        client = REPOSITORY / "bindings/mpiio/tests/clients/hdf5.c"
        self.succeeds(f"mpicc.mpich {client} $(pkg-config --cflags --libs hdf5-mpich) -o model")
        self.succeeds(f"{load} && mpiexec.mpich -n 2 env LD_PRELOAD=libsheaf_mpiio_mpich.so ./model sheaf:ocean.h5")
        self.succeeds(f"{load} && sheaf export ocean.h5 exported.h5 && h5ls exported.h5")


class InstalledOnServers(ClusterTest):
    def test_a_full_heap_has_room_to_encrypt(self):
        self.succeeds(f"cc -DCELLS=200000 {REPOSITORY}/bindings/tests/full_heap.c -I{PREFIX}/include {PREFIX}/lib/libsheaf.so")
        said = self.succeeds(f"LD_LIBRARY_PATH={PREFIX}/lib ./a.out")
        self.assertIn(said, ["0 0\n", "10 0\n"])
