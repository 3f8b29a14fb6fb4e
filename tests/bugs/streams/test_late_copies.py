"""A request that the network held back gets the answer that its repeat got."""

import json
import shutil
import socket
from contextlib import suppress
from pathlib import Path
from threading import Event, Thread

from lab import PATIENCE, Cluster, Lab, expect


class StallingRelay(Cluster):
    """A way to a cluster that holds back one request: a connection's second to name the stream."""

    def __init__(self, cluster: Cluster, stream: str) -> None:
        super().__init__(Path("relay").resolve())
        self._name = stream.encode()
        self.held, self.let_go, self.answered = Event(), Event(), Event()
        config = json.loads(cluster.file.read_text())
        config["founders"] = [self._listen_for(founder) for founder in config["founders"]]
        self.folder.mkdir()
        config["key_file"] = shutil.copy(cluster.folder / "cluster.key", self.folder)
        self.file.write_text(json.dumps(config))

    def _listen_for(self, founder: str) -> str:
        listener = socket.create_server(("127.0.0.1", 0))
        host, port = founder.split(":")

        def accept() -> None:
            while True:
                client, node = listener.accept()[0], socket.create_connection((host, int(port)))
                is_late = Event()
                Thread(target=self._ask, args=(client, node, is_late), daemon=True).start()
                Thread(target=self._answer, args=(client, node, is_late), daemon=True).start()

        Thread(target=accept, daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def _ask(self, client: socket.socket, node: socket.socket, is_late: Event) -> None:
        named = 0
        with suppress(OSError):
            while data := client.recv(65536):
                named += data.count(self._name)
                if named >= 2 and not self.held.is_set():
                    self.held.set()
                    self.let_go.wait()
                    is_late.set()
                    node.sendall(data)
                    return
                node.sendall(data)

    def _answer(self, client: socket.socket, node: socket.socket, is_late: Event) -> None:
        with suppress(OSError):
            while (data := node.recv(65536)) and not is_late.is_set():
                client.sendall(data)
            if data:
                self.answered.set()


def test_refused_release_frees_step_later(lab: Lab) -> None:
    """The first copy of a release that was refused spares the new step that is opened since."""
    cluster, stream = lab.up(), "oceanocean"
    cluster.put(0, b"old", stream=stream)
    assert cluster.gives(0, b"old", stream)
    cluster.sluice("rewind", stream, 0).must()
    cluster.put(0, b"new", "--attempt", 1, stream=stream)
    assert cluster.sluice("next", stream, "--consumer", 0).code == 5
    cluster.sluice("confirm", stream, "--consumer", 0).must()

    relay = StallingRelay(cluster, stream)
    assert relay.release(0, stream).code == 5
    assert relay.held.is_set()
    cluster.sluice("next", stream, "--consumer", 0).must()
    relay.let_go.set()
    assert relay.answered.wait(PATIENCE)
    expect(cluster.gives(0, b"new", stream), "the new step was freed unread")
