"""A program that reads its stream by name, after closing its files, finds all their records."""

import pytest

from lab import Lab, expect
from lab.netcdf_models import launch, stream_of

MODELS = {
    "itself": """
with create() as file:
    write(file, 0, 1)
    write(file, 1, 2, NAMES)
""",
    "pool": """
import multiprocessing
def member(number):
    with tile(number) as file:
        write(file, 0, 1)
        write(file, 1, 2, NAMES)
with multiprocessing.Pool(2) as pool:
    pool.map(member, [0, 1], 1)
""",
}


@pytest.mark.parametrize("writer", MODELS)
def test_view_lacks_a_withheld_record(lab: Lab, trigger: bool, writer: str) -> None:
    lab.up("--nodes", 3)
    reads = f"print(netCDF4.Dataset('sluice:{stream_of()}')['u'][:, 0].tolist())"
    ended = launch(f"NAMES = {'u' if trigger else 'uv'!r}" + MODELS[writer] + reads).must()
    expect(ended.text.strip() == "[1.0, 2.0]", f"it finds {ended.text}")
