"""The client as a guest: it never ends or hangs its program, and takes no more than it says."""

import ctypes
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import sluice
from lab import Lab, declaration, error_of, eventually, expect, filled, run, wait_until

HERE = Path(__file__).parent
BAD_SET_UP = 2


def test_daemon_thread_segfaults_at_exit(lab: Lab) -> None:
    """A Python program may end while a daemon thread is in a put or a get."""
    cluster = lab.up("--memory", "128MiB")
    for attempt in range(10):
        streams = [f"s{attempt}-{thread}" for thread in range(3)]
        program = lab.rank(f"""
            import itertools, threading
            def hand_off(stream):
                writer, reader = client.writer(stream), client.reader(stream, "g")
                for number in itertools.count():
                    writer.put(number, filled(2 * MIB), declaration(2 * MIB))
                    with reader.next() as step:
                        step["a"][:]
                        step.release()
            for stream in {streams}:
                threading.Thread(target=hand_off, args=(stream,), daemon=True).start()
            time.sleep(0.1)
            print()
        """)
        expect(program.wait() == 0, f"it ended with {program.returncode}")
        for stream in streams:
            cluster.connect().rewind(stream, 0)


def test_c_error_at_exit_double_free(lab: Lab) -> None:
    """A C call may fail in an atexit handler, where the last message can still be read."""
    program = lab.compile(HERE / "guest.c")
    lab.up()
    for length in 1, 20, 40, 70, 120:  # Whether glibc notices depends on the message's length.
        ended = run(program, "exit", "s" * length)
        assert ended.code != BAD_SET_UP
        lines = ended.text.splitlines()
        expect(ended.code == 0 and lines[1:] == [lines[0], "rewound"], ended)


def test_no_memory_hangs_or_aborts(lab: Lab) -> None:
    """A call that runs out of address space returns a code, by its timeout of 5 s."""
    program = lab.compile(HERE / "guest.c")
    lab.up("--memory", "256MiB")
    for spare_kib in 1000, 2000:
        ended = run("timeout", "--signal=KILL", 15, program, "memory", spare_kib)
        assert ended.code != BAD_SET_UP
        expect(ended.code == 0, ended)


def test_any_allocation_may_fail(lab: Lab) -> None:
    """Wherever memory runs out, calls return, and none that succeeds is wrong."""
    program = lab.compile(HERE / "short_of_memory.cpp")
    lab.up("--memory", "256MiB")
    ended = run(program, os.environ.get("SLUICE_ALLOCATION_STRIDE", 17), 100_000)
    expect(ended.code == 0 and int(ended.text) > 0, ended)


def test_more_threads_than_promised(lab: Lab) -> None:
    """A client has two threads, and three more for large calls."""
    program = lab.compile(HERE / "guest.c")
    lab.up("--memory", "256MiB")
    threads = int(run(program, "threads").must().text)
    expect(threads <= 5, f"it has {threads}")


def test_fortran_cannot_read_unsigned(lab: Lab) -> None:
    """Fortran can read the plain bytes that the command puts, and put such bytes itself."""
    program = lab.compile(HERE / "unsigned.f90")
    cluster = lab.up()
    cluster.put(0, bytes([1, 0, 200, 1]))
    said = run(program).must().text.strip()
    expect(said == "1 0 200 1", said)
    copy = cluster.connect().reader("copy", "g").next()["a"][:].tolist()
    expect(copy == [1, 0, 200, 1, 1, 0, 200, 1, 255], copy)


def test_hung_cluster_file_blocks_calls(lab: Lab) -> None:
    """A put ends by its timeout, although the cluster file's folder hangs as the nodes restart."""
    cluster = lab.up()
    shared = lab.folder / "shared"
    shared.mkdir()
    server = lab.spawn("bindfs", "-f", cluster.folder, shared)
    wait_until(shared.is_mount, "the shared folder")
    writer = sluice.connect(shared / "cluster.json").writer("s")
    writer.put(0, filled(1000), declaration(1000))
    server.send_signal(signal.SIGSTOP)
    cluster.kill()
    with ThreadPoolExecutor() as pool:
        try:
            put = pool.submit(
                error_of, lambda: writer.put(1, filled(1000), declaration(1000), timeout=5)
            )
            ended = eventually(put.done, 15)
        finally:
            server.send_signal(signal.SIGCONT)
    expect(ended, "the put outlasted its timeout")


def heap_bytes() -> int:
    class Mallinfo(ctypes.Structure):
        _fields_ = (("counts", ctypes.c_size_t * 10),)

    mallinfo = ctypes.CDLL(None).mallinfo2
    mallinfo.restype = Mallinfo
    counts = mallinfo().counts
    return int(counts[4] + counts[7])  # Mapped, and in use.


def test_k40_client_grows_with_names(lab: Lab) -> None:
    """A client keeps nothing without bound for the streams that it has finished with."""
    names = 700
    cluster = lab.up("--memory", "128MiB")
    client = cluster.connect()
    heap = []
    for lap in range(3):
        for number in range(names):
            stream = f"{lap}-{number:0>200}"
            with client.writer(stream) as writer:
                writer.put(0, filled(1), declaration(1))
            client.reader(stream, "g").next().release()
        cluster.sluice("forget")
        heap.append(heap_bytes())
    growth = (heap[2] - heap[1]) // names
    expect(growth < 100, f"{growth} bytes for each name")


def test_truncated_flow_file_kills_ranks(lab: Lab) -> None:
    """Whatever happens to the host's file for flow control costs its ranks only time."""
    lab.up("--memory", "128MiB")
    rank = lab.rank("""
        writer = client.writer("s")
        writer.put(0, filled(4 * MIB), declaration(4 * MIB))
        print()
        sys.stdin.read()
        writer.put(1, filled(4 * MIB), declaration(4 * MIB))
    """)
    files = list(Path("/dev/shm").glob(".sluice-flow-*"))
    assert files
    for file in files:
        os.truncate(file, 0)
    rank.communicate()
    expect(rank.returncode == 0, f"the rank ended with {rank.returncode}")


def test_socket_takes_standard_error(lab: Lab) -> None:
    """A program whose standard streams are closed prints to none of the client's descriptors."""
    lab.up("--memory", "128MiB")
    rank = lab.rank("""
        print()
        for stream in range(3):
            os.close(stream)
        writer = sluice.connect().writer("s")
        writer.put(0, filled(4 * MIB), declaration(4 * MIB))
        os._exit(10 + sum(os.path.lexists(f"/proc/self/fd/{stream}") for stream in range(3)))
    """)
    assert rank.wait() >= 10
    expect(rank.returncode == 10, f"the client has {rank.returncode - 10} of them")
