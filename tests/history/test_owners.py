"""Fenced writers and second runs: each check rejects a record that is doctored for it."""

from .example import DoctoredHistory

FENCED = "rank 0 of stream 's' has been opened by process 7 on 'a' since this writer opened it"


class OwnersTest(DoctoredHistory):
    def setUp(self) -> None:
        super().setUp()
        self.history.call("old put", "p0", "fenced_put", 20, "fenced", message=FENCED)
        self.history.call("old close", "p0", "fenced_close", 21, "fenced", message=FENCED)
        self.history.call("rival", "p0", "second_run_put", 22, "not_yet")

    def test_honest_record(self) -> None:
        self.assert_violates()

    def test_fenced_writer_succeeds(self) -> None:
        for name in ("old put", "old close"):
            with self.subTest(name):
                self.calls[name]["code"] = "ok"
                self.assert_violates("fenced_writers_are_refused")
                self.calls[name]["code"] = "fenced"

    def test_owner_is_fenced(self) -> None:
        self.calls["p0 close"] |= {"code": "fenced", "message": FENCED}
        self.assert_violates("answers_are_allowed", "errors_have_a_cause")

    def test_second_run_is_taken(self) -> None:
        self.calls["rival"]["code"] = "ok"
        self.assert_violates("steps_have_one_run")
