"""Foundings, waits for folders and durable steps: each check rejects a record doctored for it."""

from .example import DoctoredHistory, ns


class FoundingsTest(DoctoredHistory):
    def note(self, kind: str, second: float, **details: object) -> None:
        self.history.notes.append({"type": kind, "ns": ns(1, second), **details})

    def test_another_founding_needs_a_loss_of_disks(self) -> None:
        self.history.foundings = dict.fromkeys(range(55, 61), "new")
        self.note("disaster", 53, loses=["voters"])
        self.assert_violates("one_founding_serves")
        self.note("disaster", 54, loses=["voters", "disks"])
        self.assert_violates()

    def test_a_stream_is_doubted_once_and_only_if_it_closed_empty_after_a_salvage(self) -> None:
        self.history.call("doubt", "c0", "next", 45, "data_lost", step=2)
        self.note("disaster", 0, loses=["voters"])
        self.assert_violates("answers_are_allowed")
        self.history.buffers.clear()
        self.history.calls = {name: call for name, call in self.calls.items() if call["at"] >= 40}
        self.assert_violates("something_was_read")
        self.history.notes[0]["loses"] = []
        self.assert_violates("something_was_read", "answers_are_allowed")
        self.history.notes[0]["loses"] = ["voters"]
        self.history.call("again", "c0", "next", 46, "data_lost", step=2)
        self.assert_violates("something_was_read", "answers_are_allowed")

    def test_earlier_founding_returns(self) -> None:
        self.history.foundings = {55: "new"}
        self.note("disaster", 53, loses=["voters", "disks"])
        self.note("disaster", 54, loses=["voters", "disks"])
        self.assert_violates("one_founding_serves")

    def test_accepted_loss_keeps_the_founding(self) -> None:
        self.note("accepted_loss", 55, given_up="first")
        self.assert_violates("one_founding_serves")

    def test_wait_that_changes_a_file(self) -> None:
        self.note("waited", 55.2, since_ns=ns(1, 55), changed=[])
        self.assert_violates()
        self.history.notes[0]["changed"] = ["ledger.copy"]
        self.assert_violates("a_waiting_cluster_does_nothing")

    def test_wait_that_serves(self) -> None:
        for what, since, end in (("a get", 5.9, 6.3), ("a status", 55.2, 55.8)):
            with self.subTest(what):
                self.history.notes.clear()
                self.note("waited", end, since_ns=ns(1, since), changed=[])
                self.assert_violates("a_waiting_cluster_does_nothing")

    def test_file_beneath_a_mount_point(self) -> None:
        self.note("mounted", 55, node=0, beneath=["node.json"], given_up=False)
        self.assert_violates("nothing_is_written_beneath_a_mount_point")

    def test_durable_step_that_is_not_on_flash(self) -> None:
        self.history.show_buffer(5, durable=True, flash_bytes=16)
        self.assert_violates()
        self.history.show_buffer(5, durable=True)
        self.assert_violates("durable_steps_are_on_flash")

    def test_evicted_step_that_is_only_partly_on_flash(self) -> None:
        evicted = {"durable": True, "memory_bytes": 0, "flash_bytes": 15}
        self.history.show_buffer(4)
        self.history.show_buffer(5, **evicted)
        self.assert_violates("durable_steps_are_on_flash")
        self.history.show_buffer(5, **evicted, attempt=1)
        self.assert_violates()
