"""How fast, and how far ahead, a site books chains."""

from typing import Final

AHEAD: Final = 0.25  # A lane may freely book its route so far ahead, as a share of a chain's own time.
FILL: Final = 1.2  # declines and retries make a chain take longer than its timetable says
OLDEST: Final = 60  # base timeouts; a request's age counts up to this
DECLINES_WITH_HINT: Final = 2  # in a row, after which a booking still takes the start that was named
IN_CALENDARS: Final = 1 / 16  # of a lane's claim: so many of its chains may wait in other nodes' calendars
ALWAYS_IN_CALENDARS: Final = 2.0  # chains, so that the least claim too can fill a route
