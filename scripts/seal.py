#!/usr/bin/env python3
"""Seals a release's ledger as sealed/ledger-N.tar.xz, where N is its format.

    scripts/seal.py COMMIT

The sources stay as they were, apart from the names that let them be compiled beside any others:
the namespace becomes sluice_ledgerN, and each include gets the prefix ledgerN/.
One commit always gives the same files. See sealed/README.md for what else a new format needs.
"""

import io
import re
import subprocess
import sys
import tarfile
from pathlib import Path, PurePosixPath

ROOT = Path(__file__).resolve().parent.parent
LAYERS = ("base", "geometry", "protocol", "core", "migration")
UNIT_LINES = 4000


def git(*arguments: str) -> str:
    return subprocess.run(
        ["git", "-C", ROOT, *arguments], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def sources_at(commit: str) -> dict[str, str]:
    """Each file's text, under the name by which it is included."""
    folders = ["include/sluice", *(f"src/{layer}" for layer in LAYERS)]
    paths = git("ls-tree", "-r", "--name-only", commit, *folders).splitlines()
    return {
        path.split("/", 1)[1]: git("show", f"{commit}:{path}")
        for path in paths
        if path.endswith((".h", ".c", ".cpp"))
    }


def find(pattern: str, text: str) -> str:
    found = re.search(pattern, text)
    if found is None:
        sys.exit(f"that commit has nothing like {pattern}")
    return found[1]


def renamed(text: str, name: str, release: str) -> str:
    for pattern, replacement in (
        (rf'#include "(sluice|{"|".join(LAYERS)})/', rf'#include "{name}/\1/'),
        (r"\bnamespace sluice\b", f"namespace sluice_{name}"),
        (r"\bsluice::", f"sluice_{name}::"),
        (r"\bSLUICE_VERSION\b", f'"{release}"'),
        (r"\bSLUICE_API\b", f"SLUICE_{name.upper()}_API"),
        (r"\b(k?Xxh3)(?=[A-Z])", rf"\1{name.title()}"),  # These are C, and have no namespace.
    ):
        text = re.sub(pattern, replacement, text)
    return text


def private_names(text: str) -> set[str]:
    """What the file declares in unnamed namespaces. Declarations start in the first column."""
    blocks = re.findall(r"^namespace \{$(.*?)^\}  // namespace$", text, re.MULTILINE | re.DOTALL)
    heads = re.findall(r"^[\w\[].*", re.sub(r"//.*", "", "".join(blocks)), re.MULTILINE)
    named = (re.search(r"(\w+)(?: final)?(?:\(| ?\{| =| : |;)", head) for head in heads)
    return {found[1] for found in named if found}


def units(sources: dict[str, str]) -> list[list[str]]:
    """Groups the sources, so that none is compiled with one that has a name of its own in common.

    Two private overloads of one name might compile together, and yet mean something else.
    """
    private = {path: private_names(text) for path, text in sources.items()}
    used = {path: set(re.findall(r"(?<![\w.>])\w+", text)) for path, text in sources.items()}
    space = {path: find(r"\nnamespace (\S+) \{", text) for path, text in sources.items()}

    def clash(one: str, other: str) -> bool:
        shared = (private[one] & used[other]) | (private[other] & used[one])
        return space[one] != space[other] or bool(shared)

    def fits(path: str, unit: list[str]) -> bool:
        lines = sum(sources[each].count("\n") for each in [path, *unit])
        return lines <= UNIT_LINES and not any(clash(path, other) for other in unit)

    grouped: list[list[str]] = []
    for path in sorted(sources):
        unit = next((unit for unit in grouped if fits(path, unit)), None)
        if unit is None:
            grouped.append([path])
        else:
            unit.append(path)
    return grouped


def main(revision: str) -> None:
    commit = git("rev-parse", "--verify", f"{revision}^{{commit}}").strip()
    sources = sources_at(commit)
    release = find(r"project\(Sluice VERSION (\S+)", git("show", f"{commit}:CMakeLists.txt"))
    version = find(r"std::byte kLedgerFormat\{(\d+)\}", "".join(sources.values()))
    name = f"ledger{version}"

    files = {f"{name}/{path}": renamed(text, name, release) for path, text in sources.items()}
    groups = units({path: text for path, text in files.items() if path.endswith(".cpp")})
    groups += [[path] for path in files if path.endswith(".c")]
    for number, group in enumerate(groups):
        includes = "".join(f'#include "{path}"\n' for path in group)
        files[f"units/{number}{PurePosixPath(group[0]).suffix}"] = includes
    files["ORIGIN"] = f"Release {release}, sealed by scripts/seal.py {commit}\n"

    target = ROOT / "sealed" / f"ledger-{version}.tar.xz"
    with tarfile.open(target, "w:xz", format=tarfile.USTAR_FORMAT) as archive:
        for path, text in sorted(files.items()):
            member = tarfile.TarInfo(path)
            member.size = len(text.encode())
            archive.addfile(member, io.BytesIO(text.encode()))
    print(f"{target.relative_to(ROOT)}: release {release}, in {len(groups)} units")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
