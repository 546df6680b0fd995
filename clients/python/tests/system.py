"""Debian's packages are for its own interpreter."""

import os
import subprocess

SYSTEM_PYTHON = "/usr/bin/python3"


def system_has(modules: str) -> bool:
    return os.path.exists(SYSTEM_PYTHON) and subprocess.run([SYSTEM_PYTHON, "-c", f"import {modules}"], capture_output=True).returncode == 0
