"""Finds the built test classes, as Surefire and Failsafe would, and the longest of them."""

import re
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Iterable
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parents[2]
TIMES = Path(__file__).with_name("times.txt")
POM = "{http://maven.apache.org/POM/4.0.0}"
UNIT = re.compile(r"Test\w*|\w*(Test|Tests|TestCase)")
PACKAGED = re.compile(r"IT\w*|\w*(IT|ITCase)")
# The seconds assumed for a class that is tagged slow and not in TIMES.
UNKNOWN_SLOW_S = 60


@dataclass(frozen=True)
class TestClass:
    module: str
    name: str
    method: str = ""

    @property
    def short_name(self) -> str:
        return self.name.rpartition(".")[2]

    @property
    def selector(self) -> str:
        return f"{self.name}#{self.method}" if self.method else self.name

    def matches(self, patterns: Iterable[str]) -> bool:
        return any(fnmatchcase(f"{self.module}:{self.name}", pattern) for pattern in patterns)

    def class_path(self) -> str:
        """Tests named *IT get their module's jar in place of its classes."""
        target = ROOT / self.module / "target"
        own = target / "classes"
        if PACKAGED.fullmatch(self.short_name):
            pom = ElementTree.parse(ROOT / self.module / "pom.xml")
            jar = f"{pom.findtext(f'{POM}artifactId')}-{pom.findtext(f'{POM}parent/{POM}version')}.jar"
            own = target / jar if (target / jar).exists() else target / "lib" / jar
        libraries = [path for path in (target / "test-class-path").read_text().strip().split(":") if path.endswith(".jar")]
        return ":".join(map(str, [target / "test-classes", own, *libraries, ROOT / "target/worker"]))


def find_all() -> list[TestClass]:
    found = []
    for module in ElementTree.parse(ROOT / "pom.xml").findall(f"{POM}modules/{POM}module"):
        folder = ROOT / str(module.text) / "target/test-classes"
        for file in sorted(folder.rglob("*.class")):
            if UNIT.fullmatch(file.stem) or PACKAGED.fullmatch(file.stem):
                found.append(TestClass(str(module.text), ".".join(file.relative_to(folder).with_suffix("").parts)))
    return found


def named(pattern: str, classes: list[TestClass]) -> list[TestClass]:
    """The classes for a name such as BranchTest, *ScenariosTest, api.LimitsTest or SmokeIT#aMethod."""
    name, _, method = pattern.partition("#")
    return [TestClass(test.module, test.name, method) for test in classes if fnmatchcase("." + test.name, "*." + name)]


def longest_first(classes: list[TestClass]) -> list[TestClass]:
    """The short ones stay together by module, since a JVM serves only one."""
    lines = (line.split() for line in TIMES.read_text().splitlines() if not line.startswith("#"))
    # By their short names, so that a class keeps its time when it moves to another package.
    known = {name: int(seconds) for seconds, name in reversed(list(lines))}

    def expected_s(test: TestClass) -> int:
        source = ROOT / test.module / "src/test/java" / f"{test.name.replace('.', '/')}.java"
        is_slow = source.exists() and b'@Tag("slow")' in source.read_bytes()
        return known.get(test.short_name, UNKNOWN_SLOW_S if is_slow else 0)

    return sorted(classes, key=lambda test: (-expected_s(test), test.module))
