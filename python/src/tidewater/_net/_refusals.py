"""Judges a connection that is refused for good before its hello, for a token or a certificate.

Nothing has shown yet that it is one of the cluster's nodes that refuses, and not a stranger at a dead node's address.
"""

from .._errors import ErrorCode, TidewaterError

# Ample time to hear from another node that the address is no longer the cluster's.
_DOUBT_SECONDS = 30

# Longer than any pause between two tries of an address at which a call waits.
_MEMORY_SECONDS = 10


class HandshakeRefusals:
    def __init__(self) -> None:
        # When each address first and last refused.
        self._streaks: dict[str, tuple[float, float]] = {}

    def judge(self, address: str, refusal: TidewaterError, members: list[str], now: float) -> TidewaterError:
        """The refusal itself if every member gives it or it lasts, and otherwise a fault that is retried."""
        if refusal.code.retryable:
            return refusal
        self._streaks = {each: times for each, times in self._streaks.items() if now - times[1] <= _MEMORY_SECONDS}
        first, _ = self._streaks.get(address, (now, now))
        self._streaks[address] = first, now
        if now - first >= _DOUBT_SECONDS or self._streaks.keys() >= set(members):
            return refusal
        return TidewaterError(ErrorCode.UNAVAILABLE, f"{address} refused the connection: {refusal.message}")
