"""What a consumer has said about each step that it has opened.

Only the program knows when it has finished with a step, so nothing here releases one unasked.
Threads and signal handlers may come between any two lines. There is no lock, which a fork could
inherit taken: each table is changed, and copied, by single operations of a dict.
"""

from __future__ import annotations

import enum
import threading
import weakref
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from . import _native
from ._access import Opened
from ._workers import Origin, Place
from .errors import InvalidArgumentError, RetryableError, RewoundError, SluiceError

_BRIEFLY = 0.1  # Seconds for which an exception on its way out, such as Ctrl-C, may be held up.


class State(enum.Enum):
    OPEN = enum.auto()  # The program has said nothing, so its loop or block may not end.
    KEPT = enum.auto()  # It will release the step later.
    LEFT = enum.auto()  # It has unpinned the step, or its release was refused.
    OWED = enum.auto()  # Its release timed out or was interrupted, and the reader repeats it.
    RELEASED = enum.auto()


class Hold(Opened):
    """A consumer's step, from its opening to its release."""

    def __init__(
        self, native: _native.Step, origin: Origin, timeout: float | None, holds: Holds
    ) -> None:
        super().__init__(native, origin, timeout)
        self.state = State.OPEN
        self._holds = weakref.ref(holds)  # A cycle would keep the pin until the next collection.
        self._unreleased: _native.Step | None = native  # For the reader, even after an unpin.
        self._from_loop = False
        self._in_body: tuple[weakref.ref[object], threading.Thread] | None = None
        self._tell_reader()

    def keep(self) -> None:
        if self.state is State.OPEN:
            self.become(State.KEPT)

    def release(self) -> None:
        if self._handle.is_open:
            native, holds = self._handle.get(), self._holds()
            others = holds.of(self.place.number) if holds else []
            same = {self, *(other for other in others if other.place == self.place)}
            release_all(same, lambda: native.release(self.timeout))
            self._handle.drop()

    def unpin(self) -> None:
        if self._handle.is_open:
            self._handle.get().unpin(self.timeout)
            self._handle.drop()
            self.become(State.LEFT)

    def end_block(self, *, raised: bool) -> None:
        if not raised:
            self._demand_an_end("the `with` block has ended")
        elif self.state is State.OPEN:
            # The traceback may keep the step for long. A later read pins it again.
            with suppress(SluiceError):
                self._handle.get().unpin(_BRIEFLY)

    def begin_body(self, loop: object) -> None:
        """`loop` is about to yield the step on this thread."""
        self._in_body = weakref.ref(loop), threading.current_thread()
        self._from_loop = True
        self._tell_reader()

    def end_body(self) -> None:
        """The loop that yielded the step is asked for the next."""
        self._in_body = None
        self._demand_an_end("the loop has moved on")

    @property
    def is_unfinished(self) -> bool:
        """Whether a loop yielded it, and the program has neither released nor kept it."""
        return self._from_loop and self.state in (State.OPEN, State.LEFT)

    @property
    def is_in_another_threads_loop(self) -> bool:
        in_body = self._in_body
        if in_body is None:
            return False
        loop, thread = in_body
        return loop() is not None and thread is not threading.current_thread() and thread.is_alive()

    def put_back(self) -> None:
        """Lets the reader give the step again. This one can still be read and released."""
        if native := self._unreleased:
            native.put_back()
        self._from_loop = False
        self._tell_reader()

    def repeat_release(self, timeout: float | None) -> None:
        if native := self._unreleased:
            with suppress(RewoundError):  # The open that follows reports the rewind, once.
                release_all([self], partial(native.release, timeout))

    def become(self, state: State) -> None:
        if self.state is not State.RELEASED:
            self.state = state
        if state is State.RELEASED:
            self._unreleased = None
        self._tell_reader()

    def _tell_reader(self) -> None:
        if holds := self._holds():
            holds.note(self)

    def _demand_an_end(self, event: str) -> None:
        if self.state is State.OPEN:
            raise InvalidArgumentError(
                f"{event}, but {self.place} is not released, and stays in the cluster: add the "
                "line `step.release()` where you have finished with it, or `step.keep()` if a "
                "thread, a task or later code will release it"
            )


def release_all(holds: Iterable[Hold], release: Callable[[], None]) -> None:
    """Makes the call that releases one step, and tells each opening of it how that went."""
    outcome = State.OWED
    try:
        release()
        outcome = State.RELEASED
    except SluiceError as error:
        if not isinstance(error, RetryableError):
            outcome = State.LEFT
        raise
    finally:
        for hold in holds:
            hold.become(outcome)


class Look(NamedTuple):
    hold: weakref.ref[Hold]
    place: Place
    thread: threading.Thread
    put_back: Callable[[], None]

    @property
    def is_another_threads(self) -> bool:
        hold = self.hold()
        is_open = hold is not None and hold.state is State.OPEN
        return is_open and self.thread is not threading.current_thread() and self.thread.is_alive()


class Holds:
    """One reader's steps that are not released."""

    def __init__(self) -> None:
        # By step. A WeakValueDictionary has callbacks, in which Ctrl-C would be ignored.
        self._openings: dict[int, list[weakref.ref[Hold]]] = {}
        self._due: dict[int, Hold] = {}  # Owed or unfinished, even if the program has dropped them.
        # The steps that `next` or `open` gave, and that are neither released nor kept. Unlike a
        # Hold, a look lets the pin end when the program drops the step.
        self._looks: dict[int, tuple[Look, ...]] = {}

    def note_look(self, hold: Hold, native: _native.Step) -> None:
        number = hold.place.number
        look = Look(
            weakref.ref(hold), hold.place, threading.current_thread(), native.later_put_back()
        )
        self._looks[number] = (*self._looks.get(number, ()), look)

    def forget_looks(self, number: int) -> None:
        self._looks.pop(number, None)

    def note(self, hold: Hold) -> None:
        """It is new, or its state has changed."""
        if hold.state is State.OWED or hold.is_unfinished:
            self._due[id(hold)] = hold
        else:
            self._due.pop(id(hold), None)
        number = hold.place.number
        if hold.state not in (State.OPEN, State.LEFT):
            looks = self._looks.get(number, ())
            if of_other_attempts := tuple(look for look in looks if look.place != hold.place):
                self._looks[number] = of_other_attempts
            else:
                self.forget_looks(number)
        openings = [each for each in {hold, *self.of(number)} if each.state is not State.RELEASED]
        if openings:
            self._openings[number] = [weakref.ref(each) for each in openings]
        else:
            self._openings.pop(number, None)

    def of(self, number: int) -> list[Hold]:
        """The openings of that step number, of any attempt."""
        return [hold for reference in self._openings.get(number, []) if (hold := reference())]

    def repeat_releases(self, timeout: float | None) -> None:
        for hold in self._due.copy().values():
            if hold.state is State.OWED:
                hold.repeat_release(timeout)

    def put_back_unfinished(self) -> None:
        """A new loop begins with what the program has neither released nor kept."""
        for number, looks in self._looks.copy().items():
            if not any(look.is_another_threads for look in looks):
                for look in looks:
                    look.put_back()
                self.forget_looks(number)
        for key, hold in self._due.copy().items():
            if hold.is_unfinished and not hold.is_in_another_threads_loop:
                try:
                    self._due.pop(key).put_back()
                except KeyError:
                    pass  # Another thread's loop began at the same time, and has it.
                except BaseException:
                    self.note(hold)  # After an interrupt, it is still due.
                    raise

    def drop_due(self) -> None:
        """The reader is closed, so the steps that only it has lose their pins."""
        self._due.clear()
        self._looks.clear()
