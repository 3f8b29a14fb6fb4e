"""The package's modules can be read in order."""

import ast
import graphlib
from collections.abc import Iterator
from pathlib import Path

import sluice


def imported_by(file: Path) -> Iterator[str]:
    """Imports inside functions, and those only for types, count too."""
    for node in ast.walk(ast.parse(file.read_text())):
        if isinstance(node, ast.ImportFrom) and node.level:
            yield from [node.module] if node.module else (alias.name for alias in node.names)


def test_imports_form_no_circle() -> None:
    files = Path(sluice.__file__).parent.glob("*.py*")
    imports = {file.stem: set(imported_by(file)) for file in files}
    order = list(graphlib.TopologicalSorter(imports).static_order())
    assert order.index("_native") < order.index("_model") < order.index("_step")
