"""Nodes join and leave, while others fail."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from .cluster import CommandError, domains_of, has_a_dead_node, kill, remains_of, wipe
from .nemesis import Fault, Nemesis
from .record import Event

MOST_EXTRA_NODES = 2


class Changes:
    def __init__(self, nemesis: Nemesis) -> None:
        self._nemesis = nemesis
        self._cluster = nemesis.cluster
        self._log = nemesis.log
        self._random = nemesis.random
        self._most_nodes = len(self._cluster.await_health()["nodes"]) + MOST_EXTRA_NODES

    def deck(self) -> list[Fault]:
        return [
            self.join_and_lose,
            self.drain_then_lose,
            self.drain_and_lose,
            self.drain_and_lose_it,
            self.drain_and_kill_all,
            self.replace,
        ]

    def join_and_lose(self, nodes: list[Event]) -> None:
        """The loss comes while the new node catches up, or is given a vote."""
        if len(self._cluster.await_health()["nodes"]) >= self._most_nodes:
            self.drain_and_lose(nodes)
            return
        with ThreadPoolExecutor() as pool:
            joining = pool.submit(self.join)
            self._nemesis.hesitate()
            self._kill_and_maybe_wipe(nodes)
            joining.result()
        self._nemesis.restart()

    def drain_then_lose(self, nodes: list[Event]) -> None:
        """Takes `drain` at its word: the whole cover is back the moment that it returns."""
        leaver = nodes[0]
        status = self.make_room_to_leave(leaver)
        others = [node for node in status["nodes"] if node["id"] != leaver["id"]]
        victims = self._nemesis.victims(status | {"nodes": others})
        self._log.write("leaving", node=leaver["id"])
        self._cluster.dismiss("drain", leaver["id"])
        self._nemesis.lose_more(victims)
        self._log.write("left", node=leaver["id"], remains=remains_of(leaver))
        self._nemesis.restart()

    def drain_and_lose(self, nodes: list[Event]) -> None:
        """A drain is no loss, so it leaves the whole cover for one."""
        ids = {node["id"] for node in nodes}
        others = [node for node in self._cluster.await_health()["nodes"] if node["id"] not in ids]
        with self.draining(self._random.choice(others)):
            self._kill_and_maybe_wipe(nodes)
            self._nemesis.restart()

    def drain_and_lose_it(self, nodes: list[Event]) -> None:
        with self.draining(nodes[0]):
            self._kill_and_maybe_wipe(nodes, leaving=nodes[0]["id"])
            self._nemesis.restart()

    def drain_and_kill_all(self, nodes: list[Event]) -> None:
        with self.draining(nodes[0]) as status:
            kill(status["nodes"], leaving=nodes[0]["id"])
            self._nemesis.restart()

    def replace(self, nodes: list[Event]) -> None:
        """Gives a destroyed node up."""
        self.make_room_to_leave(nodes[0])
        self._log.write("leaving", node=nodes[0]["id"])
        kill(nodes[:1])
        wipe(nodes[:1])
        self._cluster.await_health(has_a_dead_node)
        self._cluster.dismiss("remove", nodes[0]["id"])
        self._log.write("left", node=nodes[0]["id"], remains=[])
        self.join()
        self._nemesis.restart()

    def join(self) -> None:
        self._log.write("joining")
        self._log.write("joined", node=self._cluster.add())

    def make_room_to_leave(self, node: Event) -> Event:
        """Adds nodes until the cover does not need this one."""
        while True:
            status = self._cluster.await_health()
            others = [each for each in status["nodes"] if each["id"] != node["id"]]
            has_racks = status["survives"] != "rack" or len({each["rack"] for each in others}) > 2
            domains = len(domains_of(status | {"nodes": others}))
            if has_racks and domains > 2 * status["losses_covered"]:
                return status
            self.join()

    @contextmanager
    def draining(self, node: Event, removed: Callable[[], bool] = lambda: False) -> Iterator[Event]:
        """The body runs during the drain, or just after it, and may have `removed` the node."""
        status = self.make_room_to_leave(node)
        self._log.write("leaving", node=node["id"])
        with ThreadPoolExecutor() as pool:
            drain = pool.submit(self._cluster.dismiss, "drain", node["id"])
            self._nemesis.hesitate()
            yield status
            # If `remove` has overtaken it, a drain must say that the node's files still count.
            error = drain.exception()
            refused = isinstance(error, CommandError) and error.exit_code == 1
            if not (removed() and refused and "keep its files" in str(error)):
                drain.result()
        # If it was killed as it left, then starting it again may have made it join anew.
        for again in self._cluster.await_health()["nodes"]:
            if again["id"] == node["id"]:
                self._nemesis.announce("drain_again", [node := again])
                self._cluster.dismiss("drain", node["id"])
        self._log.write("left", node=node["id"], remains=[] if removed() else remains_of(node))

    def _kill_and_maybe_wipe(self, nodes: list[Event], leaving: int | None = None) -> None:
        kill(nodes, leaving)
        if self._random.randrange(2):
            wipe(nodes)
