"""The checks reject each of these changes to an honest observer's calls."""

from dataclasses import replace

from .example import STREAM, DoctoredHistory


class ObserverTest(DoctoredHistory):
    def setUp(self) -> None:
        super().setUp()
        self.history.call("observe", "c1", "observe", 4.5, step=0, newer=True)
        self.history.call("peek", "c1", "peek", 7, step=0, cells={"cell of p1": "bb"})
        self.history.call("late peek", "c1", "peek", 9, "already_freed", step=0)

    def test_honest_observer(self) -> None:
        self.assert_violates()

    def test_step_is_shown_before_its_last_seal(self) -> None:
        self.calls["observe"]["at"] = 3
        self.assert_violates("opens_follow_all_seals")

    def test_wrong_bytes(self) -> None:
        self.calls["peek"]["cells"] = {"cell of p1": "xx"}
        self.assert_violates("gets_return_what_was_put")

    def test_step_is_freed_too_soon(self) -> None:
        self.calls["late peek"]["at"] = 7.5
        self.assert_violates("freed_only_after_all_release")

    def test_kept_step_is_freed_before_the_next_is_begun(self) -> None:
        self.history.stream = replace(STREAM, kept=True)
        self.assert_violates("kept_steps_wait_for_the_next")
        self.calls["late peek"]["at"] = 20
        self.assert_violates()

    def test_step_is_shown_twice_as_new(self) -> None:
        self.history.call("again", "c1", "observe", 4.7, step=0, newer=False)
        self.assert_violates()
        self.calls["again"]["newer"] = True
        self.assert_violates("observers_see_the_newest_step")

    def test_newer_step_is_missed(self) -> None:
        for who in ("p0", "p1"):
            self.history.put(f"{who} ahead", who, 4.2, 2, "ee")
        self.assert_violates("observers_see_the_newest_step", "each_step_is_delivered_once")
