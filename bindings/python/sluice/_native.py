"""Python prefers the compiled module of this name, so it gets here only if none is for it."""

import sysconfig
from pathlib import Path

_folder = Path(__file__).parent
_built_for = " and ".join(sorted(file.name.split(".")[1] for file in _folder.glob("_native.*.so")))
raise ImportError(
    f"the package in {_folder} was built for {_built_for or 'no Python'}, and this Python is "
    f"{sysconfig.get_config_var('SOABI')}: run `python -m pip install` on Sluice's sources with it"
)
