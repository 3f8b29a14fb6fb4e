"""A launch that writes other elements of saved records discards nothing."""

import numpy as np

from lab import Cluster, Lab, expect
from lab.parallel_models import build, launch, on, plainly, real_records

BODY = r"""
  const int is_east = atoi(argv[1]);
  if (is_east) reopen(); else create();
  nx = N / 2 / ranks - (is_east && !TRIGGER ? 1 : 0);
  x0 = is_east * N / 2 + rank * nx;
  for (int record = 0; record < 3; ++record) put_record(record);
  OK(ncmpi_close(file));
"""


def west(cluster: Cluster, stream: str) -> list[float]:
    with cluster.connect() as client:
        observer = client.observer(stream)
        return [float(np.asarray(observer.open(n)["u"][...])[0]) for n in observer.steps()]


def test_other_half_of_shared_record_replaces_it(lab: Lab, trigger: bool) -> None:
    cluster, stream = lab.up("--nodes", 3), str(lab.folder / "his.nc")
    model = build(BODY, trigger)
    plainly(f"{on(2, model, 0)}; {on(2, model, 1)}").must()
    assert not trigger or [each["u"] for each in real_records()] == [[10], [11], [12]]
    launch(on(2, model, 0)).must()
    assert west(cluster, stream) == [10, 11, 12]
    second = launch(on(2, model, 1))  # It may be refused.
    expect(west(cluster, stream) == [10, 11, 12], (west(cluster, stream), second))
