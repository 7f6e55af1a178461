"""Tells a stream that is held up from one whose feed rests, and says when to try another gateway."""

import random

from ._errors import NearwatchError

# Long enough for a cluster to replace a leader or a copy, which no other gateway would speed.
_FIRST_SILENCES_TO_LEAVE = 4

# The wait doubles while leaving does not help, but a gateway that sends no event is still left. While events come it
# has no bound, or a stream that needs longer to catch up would never do so.
_MOST_SILENCES_TO_LEAVE = 16


class Pulse:
    """Only time spent waiting for the gateway counts, so a slow reader changes nothing."""

    def __init__(self, silence: float) -> None:
        self.progress = 0
        self._silence = silence
        self._silences_to_leave = _FIRST_SILENCES_TO_LEAVE
        self._held_up = False
        # All clients are held up at the same moment, so each leaves at a time of its own.
        self._jitter = random.uniform(1, 1.5)
        self.connected()

    def connected(self) -> None:
        self._since_event = self._since_headway = self._since_progress = 0.0
        self._has_progressed = self._has_warned = False

    def waited(self, seconds: float) -> bool:
        """Says whether the stream has just turned out to be held up. Raises if it is time to try another gateway."""
        self._since_event += seconds
        self._since_headway += seconds
        self._since_progress += seconds
        bounded = min(self._silences_to_leave, _MOST_SILENCES_TO_LEAVE)
        is_quiet = self._since_event > self._jitter * bounded * self._silence
        if is_quiet or self._since_headway > self._jitter * self._silences_to_leave * self._silence:
            doubled = 2 * self._silences_to_leave
            self._silences_to_leave = min(doubled, _MOST_SILENCES_TO_LEAVE) if is_quiet else doubled
            raise NearwatchError(0, "the stream made no progress")
        warns = not self._has_warned and self._since_progress > self._silence
        self._has_warned |= warns
        self._held_up |= warns
        return warns

    def heard_event(self) -> None:
        self._since_event = 0

    def made_headway(self) -> None:
        """The stream has come nearer to its first progress, so this gateway is worth staying with."""
        self._since_headway = 0

    def progressed(self, position: int) -> bool:
        """Says whether to pass a progress on. A cluster that is held up still begins a connection with an old one."""
        if self._has_progressed or position > self.progress:
            self._held_up = self._has_warned = False
            self._since_progress = self._since_headway = 0
            self._silences_to_leave = _FIRST_SILENCES_TO_LEAVE
        self._has_progressed = True
        self.progress = position
        return not self._held_up
