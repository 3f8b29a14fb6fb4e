"""Built with Clang, the packing kernel for processors without AVX2 trips no floating-point trap."""

import signal
from pathlib import Path

from lab import BUILD, ROOT, Lab, expect, run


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
