"""Under a shared quota, a stream has its window of two steps while most of the quota is empty."""

from concurrent.futures import ThreadPoolExecutor

from lab import MIB, Lab, declaration, expect, filled, refusal_of

DAYS = 2


def test_one_large_step_takes_window_under_shared_quota(lab: Lab, trigger: bool) -> None:
    """Trigger: the other stream's first step was large, as one with a mesh is."""
    client = lab.up("--nodes", 6, "--memory", "128MiB").connect(timeout=30)
    client.set_quota("m-*", memory=68 * MIB)
    daily, days = client.writer("m-daily"), client.reader("m-daily", "g")
    ocean, halves = client.writer("m-ocean"), client.reader("m-ocean", "g")
    for step, size in enumerate((28 * MIB if trigger else MIB, MIB)):
        daily.put(step, filled(size), declaration(size))
        days.next().release()

    def model() -> None:
        with daily, ocean:
            for day in range(DAYS):
                for step in (2 * day, 2 * day + 1):
                    ocean.put(step, filled(16 * MIB), declaration(16 * MIB), timeout=20)
                daily.put(2 + day, filled(MIB), declaration(MIB), timeout=20)

    def analysis() -> None:
        """It has one step open at a time."""
        for _ in range(DAYS):
            days.next().release()
            halves.next().release()
            halves.next().release()

    with ThreadPoolExecutor() as pool:
        analysed = pool.submit(analysis)
        error = refusal_of(model)
    expect(error is None, error)
    analysed.result()
