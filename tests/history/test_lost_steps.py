"""A status calls step 0 lost at second 5.5, just before it is read."""

from .example import DoctoredHistory, ns


class LostStepTest(DoctoredHistory):
    def setUp(self) -> None:
        super().setUp()
        self.history.show_buffer(5, state="lost")
        self.history.unprotected = {5}
        self.history.notes.append({"type": "disaster", "ns": ns(1, 4.5), "loses": []})

    def read_it_earlier(self) -> None:
        for name in ("c0 get", "c1 get"):
            self.calls[name]["at"] = 5.2

    def test_read_only_before_it_was_lost(self) -> None:
        self.assert_violates("only_lost_steps_are_shown_lost")
        self.read_it_earlier()
        self.assert_violates()

    def test_read_after_it_was_put_again(self) -> None:
        self.history.put("again", "p0", 5.7, 0, "aa")
        self.assert_violates()

    def test_no_disaster(self) -> None:
        self.read_it_earlier()
        self.history.notes.clear()
        self.assert_violates("only_lost_steps_are_shown_lost")

    def test_protected(self) -> None:
        self.read_it_earlier()
        self.history.unprotected.clear()
        self.assert_violates("only_lost_steps_are_shown_lost")
