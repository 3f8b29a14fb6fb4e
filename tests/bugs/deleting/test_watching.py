"""Commands answer, and keep to their time, while nodes or callers are silent."""

import socket
import subprocess

from lab import SLUICE, Lab, eventually, expect


def test_idle_caller_blocks_metrics(lab: Lab) -> None:
    cluster = lab.nodes(3, "--metrics-port", 9100)
    cluster.start_all()
    address = (cluster.address(0), 9100)
    with socket.create_connection(address), socket.create_connection(address, 20) as scrape:
        scrape.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        try:
            answer = scrape.recv(15)
        except TimeoutError:
            answer = b"nothing"
    expect(b"200" in answer, answer)


def statuses_with_one_node_awake(lab: Lab, nodes: int, wait: int) -> list[int]:
    cluster = lab.nodes(nodes)
    cluster.start_all()
    cluster.pause(*range(1, nodes))
    asks = [
        lab.spawn(SLUICE, "status", "--wait", wait, stdout=subprocess.DEVNULL) for _ in range(16)
    ]
    return [ask.wait() for ask in asks]


def test_status_gives_up_on_live_node(lab: Lab) -> None:
    """Also status_fails_while_a_node_answers."""
    codes = statuses_with_one_node_awake(lab, 4, wait=20)
    expect(not any(codes), codes)


def test_status_finds_one_node_among_many_that_are_silent(lab: Lab) -> None:
    codes = statuses_with_one_node_awake(lab, 8, wait=10)
    expect(not any(codes), codes)


def test_short_wait_overruns(lab: Lab) -> None:
    cluster = lab.up()
    cluster.kill()
    options = "--cluster", cluster.file, "--consumer", 0, "--wait", "10ms"

    def overruns() -> bool:
        """It is timed against a second's sleep, which a busy machine delays as well."""
        command = lab.spawn(SLUICE, "release", "s", 0, *options)
        lab.spawn("sh", "-c", f"'{SLUICE}' --version && sleep 1").wait()
        in_time = eventually(lambda: command.poll() is not None, 0.5)
        assert command.wait() == 75
        return not in_time

    expect(sum(overruns() for _ in range(6)) <= 1, "it took more than a second longer")


def test_short_wait_fails_on_silent_node(lab: Lab) -> None:
    """A third of the commands try the silent node first."""
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"x")
    cluster.pause(2)
    cluster.await_status(lambda status: status["nodes"][2]["state"] == "dead")

    def connects() -> bool:
        return "cannot use" not in cluster.sluice("next", "s", "--consumer", 0, "--wait", 1).err

    # A busy machine may spoil a round. With the bug, one in 3,000 would pass.
    expect(eventually(lambda: all(connects() for _ in range(20))), "they give up at that node")
