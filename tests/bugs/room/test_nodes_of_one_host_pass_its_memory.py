"""Nodes on the cards of one machine share its memory, though the cards' names are unrelated."""

from lab import MIB, SLUICE, THREE, Cluster, Lab, expect, run, shell

NAMES = ("red", "green", "blue")
NUMBERS = ("10.9.0.1", "10.9.0.2", "10.9.0.3")
MEMORY = 1024 * MIB


def test_nodes_of_one_host_pass_its_memory(lab: Lab, trigger: bool) -> None:
    hosts, memory = lab.folder / "hosts", lab.folder / "memory"
    hosts.write_text("".join(f"{n} {name}\n" for n, name in zip(NUMBERS, NAMES, strict=True)))
    memory.mkdir()
    # All in the lab's own namespaces.
    shell(f"mount --bind {hosts} /etc/hosts && mount -t tmpfs -o size={MEMORY} none {memory}")
    shell("ip link add card type veth peer other && ip link set card up && ip link set other up")
    for number in NUMBERS:
        shell(f"ip address add {number}/24 dev card")
    cluster = lab.use(Cluster(lab.folder / "cluster"))
    listed = [f"{host}:{7000 + node}" for node, host in enumerate(NAMES if trigger else NUMBERS)]
    run(SLUICE, "init", "--dir", cluster.folder, *listed).must()

    for node in THREE:
        place = ["--state-dir", lab.folder / f"state-{node}", "--flash", 0]
        words = ["--cluster", cluster.file, "--id", node, "--memory-dir", memory, "--threads", 1]
        lab.spawn(SLUICE, "node", *words, *place, start_new_session=True)

    sizes = [node["memory_capacity"] for node in cluster.await_protected(3)["nodes"]]
    expect(max(sizes) <= MEMORY // 3, f"of 1 GiB, one arena takes {max(sizes) // MIB} MiB")
