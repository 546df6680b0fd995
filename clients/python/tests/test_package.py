"""What a user installs."""

import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from system import SYSTEM_PYTHON, system_has


class PackageTest(unittest.TestCase):
    @unittest.skipUnless(system_has("setuptools, wheel, pip"), "it needs Debian's python3-pip")
    def test_it_installs_with_the_systems_own_tools(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            source, target = shutil.copytree(Path(__file__).parents[1], Path(folder, "source")), Path(folder, "target")
            install = [SYSTEM_PYTHON, "-I", "-m", "pip", "install", "--no-index", "--no-build-isolation", "--no-cache-dir", "--target", str(target), str(source)]
            done = subprocess.run(install, capture_output=True, text=True)
            self.assertEqual(done.returncode, 0, done.stderr)
            self.assertTrue((target / "magpie_client" / "py.typed").exists())
            self.assertTrue(list(target.glob("*.dist-info/**/LICENSE")))
