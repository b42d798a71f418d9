"""A panic in the layer gives an error. It neither ends the model nor commits a doubtful file."""

from rig import TIMEOUT, Rig


class PanicRig(Rig):
    def save(self, path, text, panic_in="", ranks="*"):
        """`ranks` is a shell pattern for those that panic."""
        script = f'case $PMI_RANK in {ranks}) export SHEAF_TEST_PANIC_IN={panic_in}; esac; exec "$@"'
        job = self.launch("mpich", 2, "sh", "-c", script, "sh", "./client", path, text)
        _, errors = job.communicate(timeout=TIMEOUT)
        self.assertEqual(job.returncode, 0, errors)
        self.assertEqual(f"sheaf: an internal error in {panic_in}" in errors, bool(panic_in), errors)


class Ordinary(PanicRig):
    has_paths = True

    def test_a_panic_keeps_the_previous_file(self):
        self.compile("mpicc.mpich", "heedless.c")
        on_all = ["find_route", "path_open", "path_make_alarm", "path_begin_close", "path_end"]
        on_one = ["path_after", "path_after_write", "path_identify", "path_sync"]
        for function in on_all + on_one:
            with self.subTest(function):
                file = self.dir / function
                file.write_text("oo")
                self.save(file, "nn", function, ranks="*" if function in on_all else "1")
                self.assertEqual(file.read_text(), "oo")

    def test_a_panic_after_the_close_leaves_the_new_file(self):
        self.compile("mpicc.mpich", "heedless.c")
        self.save(self.dir / "state", "nn", "path_finalize")
        self.assertEqual((self.dir / "state").read_text(), "nn")


class Stored(PanicRig):
    folder_format = "segments"

    def test_a_panic_on_one_rank_keeps_the_previous_checkpoint(self):
        self.compile("mpicc.mpich", "heedless.c")
        self.save("sheaf:state", "oo")
        self.save("sheaf:state", "nn", "core_transfer", ranks="1")
        self.assertEqual(self.export("state").read_text(), "oo")
