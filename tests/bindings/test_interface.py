"""What libsluice.so exports, and that every language numbers things alike."""

import re

from harness import BUILD, run

from support import ROOT

LIBRARY = BUILD / "lib/libsluice.so"
C_HEADER = (ROOT / "include/sluice/sluice.h").read_text()
PUBLIC_CPP = re.compile(
    r"sluice::((Client|Writer|Draft|Reader|Observer|OpenStep|Pending<(void|sluice::OpenStep|sluice::Writer)>)::~?\w+=?"
    r"|IndexList::(Of|size)|Version|DrawRunName|Open(Writer|Reader)Together"
    r"|CodeName|StateName|SizeOf|DTypeName)"
)


def exported() -> set[str]:
    names = run("nm", "--dynamic", "--defined-only", "--demangle", "-j", LIBRARY).splitlines()
    return {re.split(r"[(@[]", name)[0] for name in names if not name.startswith("SLUICE_")}


def test_it_exports_the_c_header_and_public_cpp_and_nothing_else() -> None:
    declared = set(re.findall(r"^\w[\w *]* (sluice_\w+)\(", C_HEADER, re.MULTILINE))
    assert {name for name in exported() if not PUBLIC_CPP.fullmatch(name)} == declared


def test_it_exports_cpp_functions_that_the_c_interface_does_not_call() -> None:
    names = ["StateName", "DTypeName", "Pending<void>::operator=", "Pending<void>::~Pending"]
    assert {f"sluice::{name}" for name in names} <= exported()


def test_it_has_a_versioned_name() -> None:
    assert re.search(r"SONAME +libsluice\.so\.0\n", run("objdump", "-p", LIBRARY))


def test_the_c_header_is_c99() -> None:
    run("cc", "-std=c99", "-pedantic-errors", "-fsyntax-only", ROOT / "include/sluice/sluice.h")


def numbers(pattern: str, text: str) -> dict[str, str]:
    return {name.lower().replace("_", ""): value for name, value in re.findall(pattern, text)}


def test_codes_and_types_have_the_same_numbers_in_every_language() -> None:
    headers = "".join((ROOT / "include/sluice" / h).read_text() for h in ("error.h", "dtype.h"))
    cpp = numbers(r"\n  k(\w+) = (\d+),", headers) | {"ok": "0"}
    assert numbers(r"SLUICE_(\w+) = (\d+)", C_HEADER) == cpp | {"seal": "0", "more": "1"}
    (milliseconds,) = re.findall(r"SLUICE_DEFAULT_TIMEOUT INT64_C\((\d+)\)", C_HEADER)
    fortran = numbers(r"sluice_(\w+) = ([\d.]+)", (BUILD / "fortran/sluice.f90").read_text())
    assert fortran == cpp | {"defaulttimeout": str(int(milliseconds) / 1000)}


def test_no_other_code_can_be_linked_to_wide_instructions() -> None:
    """An inline function of these files could crash a processor that lacks them."""
    objects = list(BUILD.glob("src/**/kernels/avx*.cpp.o"))
    assert len(objects) == 2
    assert not re.findall(r" [TW] .*", run("nm", "--demangle", *objects))
