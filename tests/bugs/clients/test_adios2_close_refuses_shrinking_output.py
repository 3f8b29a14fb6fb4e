"""The advice of a `Close` that refuses new holes works, also on a rank that has put nothing."""

from lab import Lab, expect
from lab.adios import adios


def test_adios2_close_refuses_shrinking_output(lab: Lab) -> None:
    lab.up()

    def model(stream: str, begin: str, end: str) -> list[str]:
        ice = "@0 put ice 4 0 1 2"
        return adios(
            f"write {stream}; {ice}; @1 put ice 4 2 3 4; close; append {stream}; "
            f"{begin}; {ice}; {end}; close",
            2,
        )

    plain = model("plain", "", "")
    advised = model("advised", "begin" if "BeginStep" in str(plain) else "", "end")
    assert plain
    expect(not advised, f"the model said {plain}, and after following that advice {advised}")
