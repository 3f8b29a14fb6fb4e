"""Steps whose puts share their stripes go through all that can happen to a step."""

import numpy as np
from numpy.typing import NDArray

import sluice
from lab import KIB, MIB, Cluster, Lab, declaration, expect, filled, wait_until
from lab.flash import await_spills

RANKS, CELLS, STEPS = 32, 301, 24
BOXED = {f"v{number}": "u1" if number % 7 == 0 else "f4" for number in range(100)}
LISTED = {"depth": "f8", "mask": "u1"}
ARRAYS = BOXED | LISTED
OWNED = np.random.default_rng(0).permutation(RANKS * CELLS).reshape(RANKS, CELLS)


def values(step: int) -> dict[str, NDArray[np.generic]]:
    draw = np.random.default_rng(step)
    return {name: (250 * draw.random(RANKS * CELLS)).astype(ARRAYS[name]) for name in ARRAYS}


def put_steps(cluster: Cluster, steps: range) -> None:
    specs = [sluice.Array(name, dtype, RANKS * CELLS) for name, dtype in ARRAYS.items()]
    declared = sluice.Declaration(specs, participants=RANKS, consumers={"g": 1})
    with cluster.connect() as client:
        writers = [client.writer("s", rank, run="model") for rank in range(RANKS)]
        lists = [sluice.IndexList(own) for own in OWNED]
        for step in steps:
            whole = values(step)
            for rank, writer in enumerate(writers):
                first = rank * CELLS
                with writer.begin(step, declared) as draft:
                    for name in BOXED:
                        draft.add({name: whole[name][first : first + CELLS]}, start=(first,))
                    for name in LISTED:
                        draft.add({name: whole[name][OWNED[rank]]}, start=lists[rank])
        for writer in writers:
            writer.detach()


def expect_steps(cluster: Cluster, steps: list[int]) -> None:
    with cluster.connect() as client:
        reader = client.reader("s", "g")
        for number in steps:
            step, whole = reader.open(number), values(number)
            for name, read in step.read(dict.fromkeys(ARRAYS, np.s_[:])).items():
                expect(np.array_equal(read, whole[name]), (number, name))
            for name in ("v8", "depth"):
                expect(np.array_equal(step[name][700:999], whole[name][700:999]), (number, name))
                expect(step[name].statistics().max == whole[name].max(), (number, name))
            step.unpin()


def test_batched_steps_outlast_spill_repair_reboot_and_export(lab: Lab) -> None:
    cluster = lab.up("--nodes", 6, "--memory", "64MiB", "--flash", "256MiB")
    put_steps(cluster, range(STEPS))
    await_spills(cluster)

    def has_batched_catalog() -> bool:
        return any(file.read_bytes()[:1] == b"\5" for file in cluster.folder.rglob("catalog-*"))

    wait_until(has_batched_catalog, "a catalog leaves the ledger")
    cluster.kill(5)
    cluster.await_protected(5)
    put_steps(cluster, range(STEPS - 3, STEPS))  # These are repeats.
    expect_steps(cluster, list(range(STEPS)))

    cluster.sluice("export", "--to", lab.folder / "saved", quiet=True).must()
    durable = [step["step"] for step in await_spills(cluster)["buffers"] if step["durable"]]
    cluster.reboot()
    expect_steps(cluster, durable[::3])

    other = lab.up("--flash", "256MiB", name="other")
    other.sluice("import", "--from", lab.folder / "saved", quiet=True).must()
    expect_steps(other, list(range(0, STEPS, 5)))


def test_tiny_adds_keep_to_a_quota(lab: Lab) -> None:
    cap, size, part = 6 * MIB, 3584 * KIB, 4 * KIB
    cluster = lab.up("--nodes", 5)
    cluster.sluice("quota", "s", "--memory", cap).must()
    with cluster.connect().writer("s").begin(0, declaration(size)) as draft:
        for start in range(0, size, part):
            draft.add(filled(part, start), start=(start,))
    used = cluster.status()["quotas"][0]["memory_used"]
    expect(size < used <= cap, f"under a cap of 6 MiB, the stream took {used / MIB:.1f}")


def test_repeats_among_new_puts_take_no_room(lab: Lab) -> None:
    cap, count, part = 6 * MIB, 224, 16 * KIB
    cluster = lab.up("--nodes", 5)
    cluster.sluice("quota", "s", "--memory", cap).must()
    noise = np.random.default_rng(0).integers(0, 256, (count, part), "u1")
    specs = [sluice.Array(f"v{number}", "u1", part) for number in range(count)]
    declared = sluice.Declaration(specs, consumers={"g": 1})
    with cluster.connect() as client:
        for numbers in (range(168), range(196), range(210)[::-1]):  # The rank dies three times.
            writer = client.writer("s", run="model")
            puts = [writer.start_put(0, {f"v{n}": noise[n]}, declared, seal=False) for n in numbers]
            for put in puts:
                put.wait()
            writer.detach()
        with client.writer("s", run="model").begin(0, declared) as draft:
            for number in range(count):
                draft.add({f"v{number}": noise[number]})
        read = client.reader("s", "g").open(0).read()
    expect(np.array_equal(list(read.values()), noise), "other values")
    used = cluster.status()["quotas"][0]["memory_used"]
    expect(used <= cap, f"under a cap of 6 MiB, the stream took {used / MIB:.1f}")
