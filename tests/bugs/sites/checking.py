"""Runs one command on several hosts at once, as a launcher would."""

import uuid
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from lab import SLUICE, Outcome, run


def launch(places: Sequence[Sequence[object]], *words: object, hosts: int = 0) -> list[Outcome]:
    """Each place is the words that come before `sluice`."""
    name = {"SLUICE_RUN": uuid.uuid4().hex}

    def task(index: int) -> Outcome:
        among = ["--hosts", hosts or len(places), "--host-index", index]
        return run(*places[index], SLUICE, *words, *among, env=name, quiet=index > 0)

    with ThreadPoolExecutor(len(places)) as pool:
        return list(pool.map(task, range(len(places))))
