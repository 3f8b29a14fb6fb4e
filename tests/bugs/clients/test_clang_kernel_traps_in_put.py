"""Built with Clang, the packing kernel for processors without AVX2 kills a program that traps
floating-point exceptions.

Trigger: a Clang build, such a processor (or a virtual one that hides AVX2), and a model that traps
`invalid`. This shows it on the packing code alone, with that kernel picked by hand, and not through
a put.
Cause: src/packing/kernels/plain.cpp (ShiftLeft). Clang shifts each lane by multiplying with a power
of two that it makes as a float, and 2^31 does not convert to an int32.
"""

import signal
from pathlib import Path

from lab import BUILD, ROOT, Lab, expect, open_bug, run


@open_bug("clang_kernel_traps_in_put")
def test_clang_kernel_traps_in_put(lab: Lab, trigger: bool) -> None:
    flags = ["-std=c++20", "-O3", f"-I{ROOT}/src", f"-I{ROOT}/include"]
    run(
        "clang++-22" if trigger else "g++", *flags, "-c", ROOT / "src/packing/kernels/plain.cpp"
    ).must()
    libraries = [BUILD / f"src/libsluice_{layer}.a" for layer in ("packing", "base")]
    run(
        "g++",
        *flags,
        "-DFMT_HEADER_ONLY",
        Path(__file__).with_name("trapping_packer.cpp"),
        "plain.o",
        *libraries,
        "-lfmt",
        "-o",
        "packer",
    ).must()
    run("./packer").must()

    code = run("./packer", "trap").code
    assert code in (0, -signal.SIGFPE)
    expect(code == 0, "the program died of SIGFPE")
