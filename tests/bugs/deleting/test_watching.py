"""Commands answer, and keep to their time, while nodes or callers are silent."""

import socket
import subprocess
import time

from lab import SLUICE, Lab, expect, open_bug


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


@open_bug("status_gives_up_on_live_node", "status_fails_while_a_node_answers")
def test_status_gives_up_on_live_node(lab: Lab) -> None:
    cluster = lab.nodes(4)
    cluster.start_all()
    cluster.pause(0, 1, 2)
    asks = [lab.spawn(SLUICE, "status", stdout=subprocess.DEVNULL) for _ in range(12)]
    codes = [ask.wait() for ask in asks]
    expect(not any(codes), codes)


@open_bug("short_wait_overruns")
def test_short_wait_overruns(lab: Lab) -> None:
    cluster = lab.up()
    cluster.kill()
    began = time.monotonic()
    assert cluster.sluice("release", "s", 0, "--consumer", 0, "--wait", "10ms").code == 75
    expect(time.monotonic() - began < 1.5, "it took more than a second longer")
