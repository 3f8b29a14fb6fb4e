"""What a put costs its process, with as many threads as a client takes by default."""

from lab import MIB, Lab, expect

RANK = """
    def kib(field):
        return int(open("/proc/self/status").read().split(field)[1].split()[0])

    view = filled(256 * MIB)["a"][::-1]
    open("/proc/self/clear_refs", "w").write("5")
    before = kib("VmRSS:")
    client.writer("s").put(0, {"a": view}, declaration(len(view)))
    print("put")
    print((kib("VmHWM:") - before) * KIB)
"""


def test_a_default_client_makes_no_copy_of_a_view(lab: Lab) -> None:
    """It has up to four threads, each with 8 MiB in flight and the parity of that."""
    lab.up("--memory", "640MiB")
    grown = int(lab.rank(RANK).stdout.readline())
    expect(grown < 128 * MIB, f"a put of 256 MiB took {grown // MIB} MiB more")
