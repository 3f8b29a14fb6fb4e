"""Voters that were named as gone stop, or else the survivors' status names them.

Two nodes of five are cut off. The larger side gets new nodes in their place. On the smaller side
the operator names the three old voters as gone. Then the network heals, and the new nodes are the
first to reach a survivor.
"""

import json
import re
import shutil

from lab import SLUICE, Lab, Network, eventually, expect, run, shell, wait_until

OLD_VOTERS, SURVIVORS, ADDED = [0, 1, 2], [3, 4], [7, 8, 9]
NEAR_HOST = 10


def voters(status: str) -> set[int]:
    return {node["id"] for node in json.loads(status or "{}").get("nodes", []) if node["voter"]}


def test_given_up_voters_serve_on_with_a_new_node(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(5, network=network)
    cluster.start_all()
    cluster.put(0, b"zero")
    far_file = shutil.copytree(cluster.folder, lab.folder / "far") / "cluster.json"
    network.split([*OLD_VOTERS, *ADDED, 20], [*SURVIVORS, 5, NEAR_HOST])

    def far(*words: object) -> str:
        return run(*network.on(20), SLUICE, *words, "--cluster", far_file, quiet=True).text

    if trigger:
        for node in ADDED:
            cluster.start(node, "--cluster", far_file)
        wait_until(lambda: {7, 8, 9} & voters(far("status", "--json")), "a new node to vote")
    run(*network.on(NEAR_HOST), SLUICE, "recover", "--accept-loss", "--gone", "0,1,2").must()
    cluster.start(5)
    cluster.await_status(lambda now: now["quorum"] and len(now["nodes"]) == 3)
    # The new nodes' links come back first. The old voters keep their own cut, in another table.
    old = ", ".join(map(network.address, OLD_VOTERS))
    near = ", ".join(map(network.address, [*SURVIVORS, 5]))
    shell(f"""nft -f - <<'END'
        table ip late {{ chain cuts {{ type filter hook forward priority 0
            ip saddr {{ {old} }} ip daddr {{ {near} }} drop
            ip saddr {{ {near} }} ip daddr {{ {old} }} drop
        }}; }}
END""")
    network.heal()
    if trigger:
        eventually(lambda: re.search("lost whole.*Another founding", far("status"), re.DOTALL), 30)
    shell("nft delete table ip late")

    def is_settled() -> bool:
        return not set(OLD_VOTERS) & set(cluster.running()) or cluster.status()["foreign_nodes"]

    expect(eventually(is_settled, 30), "the old voters run on, and the survivors do not say so")
