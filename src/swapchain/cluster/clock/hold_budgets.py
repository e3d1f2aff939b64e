"""How much longer each application may stop simulated time. One machine's sites share the accounts.
A team has one for all its applications, since it can make up any number of them.

The wall time for which an application holds the clock is its *debt*. Using a pair pays some back, as does a lockstep
program's waiting, so a prompt program owes nothing. journal/holding-the-clock.md has the reasons for the numbers.

There is no lock, since a site can be killed at any instruction. Sites that race lose a charge or a payment.
"""

import ctypes
from time import monotonic
from typing import Final
from zlib import crc32

from swapchain.cluster.clock.shared import SharedCells

# In wall seconds.
FOR_PAIRS: Final = 1.0  # the debt up to which time waits for a pair's use
FOR_LOCKSTEP: Final = 5.0  # and for a program in lockstep
_NAMED_FOR: Final = 60.0
_LONGEST_CHARGE: Final = 0.06  # sites charge more often than that, unless they are held up themselves

_FORGIVEN: Final = 0.03  # of the wall time in which it does not hold the clock
_ACCOUNTS: Final = 1024
_PROBES: Final = 8


class Account(ctypes.Structure):
    _fields_ = (
        ("app", ctypes.c_char * 16), ("debt", ctypes.c_double), ("since", ctypes.c_double),
        ("used_up_at", ctypes.c_double),
    )  # fmt: skip
    app: bytes
    debt: float
    since: float  # the wall time at which that was its debt
    used_up_at: float

    def owed(self, wall: float) -> float:
        return max(self.debt - _FORGIVEN * max(wall - self.since, 0.0), 0.0)

    def charge(self, began: float) -> None:
        """For holding the clock until now. What another site has charged meanwhile is not counted again."""
        wall = monotonic()
        began = max(began, wall - _LONGEST_CHARGE)
        self.debt, self.since = self.owed(began) + max(wall - max(began, self.since), 0.0), wall

    def pay(self, seconds: float) -> None:
        self.debt = max(self.debt - seconds, 0.0)

    def use_up(self) -> None:
        self.used_up_at = monotonic()

    def owner(self) -> str:
        name, of_team, _ = self.app.decode().partition(":")
        return f"{'team' if of_team else 'application'} {name}"

    def is_named(self) -> bool:
        return self.used_up_at > 0 and monotonic() < self.used_up_at + _NAMED_FOR


class HoldBudgets:
    """Make it before forking."""

    def __init__(self) -> None:
        self.excused_s = (
            0.0  # for so long this site has waited for other processes, which is no program's fault
        )
        self._found: dict[
            str, tuple[bytes, Account]
        ] = {}  # by application, where this process last saw its account
        self._shared = SharedCells(_ACCOUNTS * ctypes.sizeof(Account) // 8)
        self._accounts = (Account * _ACCOUNTS).from_buffer(self._shared.view())

    def account(self, app: str) -> Account:
        """Use it at once: one without debt may go to another application."""
        if (found := self._found.get(app)) is None or found[1].app != found[0]:
            if len(self._found) > _ACCOUNTS:
                self._found.clear()
            name = "".join(app.partition(":")[:2]).encode()
            found = self._found[app] = name, self._search(name)
        return found[1]

    def pay(self, app: str, seconds: float) -> None:
        if (account := self.account(app)).debt:
            account.pay(seconds)

    def _search(self, name: bytes) -> Account:
        first = crc32(name)
        places: list[Account] = []
        for probe in range(_PROBES):
            places.append(self._accounts[(first + probe) % _ACCOUNTS])
            if places[-1].app == name:
                return places[-1]
        free = min(places, key=lambda each: (each.is_named(), each.owed(monotonic()), each.since))
        free.app, free.debt, free.since, free.used_up_at = name, 0.0, monotonic(), 0.0
        return free

    def owed(self, app: str) -> float:
        return self.account(app).owed(monotonic())

    def add(self, app: str, seconds: float) -> None:
        account, wall = self.account(app), monotonic()
        account.debt, account.since = account.owed(wall) + seconds, wall

    def warnings(self) -> list[str]:
        return [
            f"The {each.owner()} has used up its budget for holding the clock."
            for each in self._accounts
            if each.is_named()
        ]
