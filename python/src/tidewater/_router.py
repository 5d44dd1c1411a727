"""The one layer of retries."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Callable
from random import Random

from ._cluster import Nodes, RouteTable
from ._errors import ErrorCode, TidewaterError
from ._finder import RouteFinder
from ._protocol import Message, Transport, position_of, wait_of
from ._requests import Group, Pending, divide
from ._timing import APPEND_LINGER, DOUBT_AFTER, REQUEST_TIMEOUT, RETRY

# A hand-over takes one hint, or two if this client is far behind. More suggest nodes that disagree.
_HINTS_FOLLOWED_AT_ONCE = 2


class Router:
    """Takes each call to its owner until the answer is final or the call is cancelled. It lives on one event loop.

    Every unanswered call is in one group, and leaves it when the group's request or pause ends, or as soon as the
    call's shard is known to have another owner.
    """

    def __init__(self, seeds: list[str], transport: Transport, random: Random, connect_timeout: float | None) -> None:
        self.random = random
        self._loop = asyncio.get_running_loop()
        self._connect_timeout = connect_timeout
        self._connect_timer: asyncio.TimerHandle | None = None
        self._nodes = Nodes(seeds, transport, random, self.in_doubt)
        self._table = RouteTable()
        self._finder = RouteFinder(self._nodes, self._table, random, self)
        self._order = itertools.count()
        self._inbox: list[Pending] = []
        self._groups: set[Group] = set()
        # New calls join the pause of a node that failed, so that it gets one retry per client, not one per call.
        self._resting: dict[str | None, Group] = {}

    def call(self, call: Message, on_retry: Callable[[TidewaterError], None] | None = None) -> asyncio.Future[Message]:
        position = call["position"] if "position" in call else position_of(call["table"], call.get("tablet", 0))
        pending = Pending(call, position, next(self._order), self._loop.create_future(), on_retry)
        pending.result.add_done_callback(lambda _: self._withdraw(pending))
        if call["op"] != "append":
            self._loop.call_soon(self._flush)
        elif not self._inbox:
            self._loop.call_later(APPEND_LINGER, self._flush)
        self._inbox.append(pending)
        return pending.result

    async def ask(self, call: Message) -> Message:
        """Sends a call that any node can answer."""
        try:
            async with asyncio.timeout(None if self._nodes.ever_answered else self._connect_timeout):
                return await self._nodes.inquire(lambda _: call)
        except TimeoutError:
            raise self._unreachable() from None

    def _flush(self) -> None:
        calls, self._inbox = self._inbox, []
        if not calls:
            return
        if self._connect_timeout is not None and self._connect_timer is None and not self._nodes.ever_answered:
            self._connect_timer = self._loop.call_later(self._connect_timeout, self._connect_timed_out)
        self._dispatch(calls)

    def _connect_timed_out(self) -> None:
        self._connect_timer = None
        if not self._nodes.ever_answered:
            self._finder.stop()
            self.routes_refused(self._unreachable())

    def _unreachable(self) -> TidewaterError:
        message = f"no node answered in {self._connect_timeout:g} s at {', '.join(self._nodes.seeds)}"
        return TidewaterError(ErrorCode.UNAVAILABLE, ": ".join(filter(None, [message, self._nodes.last_fault])))

    def _dispatch(self, calls: list[Pending]) -> None:
        by_owner: defaultdict[str, list[Pending]] = defaultdict(list)
        for pending in sorted(calls, key=lambda pending: pending.order):
            if pending.result.done():
                continue
            owner = self._table.owner_of(pending.position)
            if owner is not None and owner not in self._resting:
                by_owner[owner].append(pending)
                continue
            if owner not in self._resting:
                self._resting[owner] = self._open(owner, in_doubt=True)
            self._resting[owner].add(pending)
        for owner, owned in by_owner.items():
            for members in divide(owned):
                self._send(owner, members)
        self._finder.look()

    def _send(self, address: str, members: list[Pending]) -> None:
        group = self._open(address, in_doubt=False)
        for pending in members:
            group.add(pending)
        group.request = asyncio.create_task(self._request(group, address, members))
        group.timer = self._loop.call_later(self._nodes.patience.stretch(DOUBT_AFTER), self._doubt, group)

    def _doubt(self, group: Group) -> None:
        """The owner may be slow or frozen, and only the other nodes can tell. The request stays open meanwhile."""
        group.in_doubt = True
        for pending in group.calls:
            pending.attempts_in_doubt += 1
        self._finder.look()

    async def _request(self, group: Group, address: str, members: list[Pending]) -> None:
        # The limit grows, so that a large request on a slow link gets through in the end.
        grown = REQUEST_TIMEOUT * (1 << min(3, max(pending.attempts_in_doubt for pending in members)))
        limit = DOUBT_AFTER + max(grown, self._nodes.patience.stretch(REQUEST_TIMEOUT))
        try:
            replies = await self._nodes.send(address, [pending.call for pending in members], limit)
        except TidewaterError as fault:
            self._failed(self._close(group), address, fault)
        except Exception as unexpected:
            self._failed(self._close(group), address, TidewaterError(ErrorCode.INTERNAL, repr(unexpected)))
        else:
            waiting = set(self._close(group))
            self._answered(address, {p: reply for p, reply in zip(members, replies, strict=True) if p in waiting})

    def _failed(self, calls: list[Pending], address: str, fault: TidewaterError) -> None:
        if not fault.code.retryable:
            for pending in calls:
                pending.fail(fault)
            return
        if address not in self._resting:
            delay = RETRY.after(self._nodes.failed(address, fault), self.random)
            self._resting[address] = self._pause(address, delay, in_doubt=True)
        for pending in calls:
            pending.report(fault)
        self._dispatch(calls)

    def _answered(self, address: str, replies: dict[Pending, Message]) -> None:
        refusals: dict[Pending, Message] = {}
        for pending, reply in replies.items():
            if reply["result"] != "error":
                if not pending.result.done():
                    pending.result.set_result(reply)
            elif (error := TidewaterError.from_reply(reply)).code.retryable:
                refusals[pending] = reply
                pending.report(error)
            else:
                pending.fail(error)
        if refusals:
            self._retry(address, refusals)

    def _retry(self, address: str, refusals: dict[Pending, Message]) -> None:
        """Calls that were refused together pause together, so that they come back as one request and in order."""
        hints = [self._table.learn(refusal["route"]) for refusal in refusals.values() if "route" in refusal]
        at_once = self._take_misplaced() if any(hints) else []
        later: list[Pending] = []
        attempts = 0
        for pending in refusals:
            pending.refusals += 1
            free = _HINTS_FOLLOWED_AT_ONCE if self._table.owner_of(pending.position) != address else 0
            (later if pending.refusals > free else at_once).append(pending)
            attempts = max(attempts, pending.refusals - free)
        if later:
            asked = max(refusals[pending].get("retry_after_millis", 0) for pending in later) / 1000
            delay = max(RETRY.after(attempts, self.random), self.random.uniform(asked, 2 * asked))
            owner_unknown = any(ErrorCode(refusals[pending]["code"]).needs_owner for pending in later)
            group = self._pause(address, delay, in_doubt=owner_unknown)
            for pending in later:
                group.add(pending)
        self._dispatch(at_once)

    def in_doubt(self, address: str | None = None) -> bool:
        return any(group.in_doubt and address in (None, group.address) for group in self._groups)

    def overdue(self) -> bool:
        """Whether a call is in doubt that is no long poll."""
        return any(wait_of(pending.call) == 0 for group in self._groups if group.in_doubt for pending in group.calls)

    def routes_changed(self) -> None:
        self._dispatch(self._take_misplaced())

    def routes_refused(self, refusal: TidewaterError) -> None:
        if None in self._resting:
            for pending in self._close(self._resting[None]):
                pending.fail(refusal)

    def _take_misplaced(self) -> list[Pending]:
        """Takes every call out of its group whose shard now has an owner other than the one it waits for."""
        misplaced = []
        for group in list(self._groups):
            for pending in list(group.calls):
                if self._table.owner_of(pending.position) != group.address:
                    if group.address is not None:
                        pending.report(TidewaterError(ErrorCode.MOVED, f"the shard has left {group.address}"))
                    self._withdraw(pending)
                    misplaced.append(pending)
        return misplaced

    def _withdraw(self, pending: Pending) -> None:
        """A request that nobody waits for any more is aborted."""
        group, pending.group = pending.group, None
        if group is not None:
            group.calls.remove(pending)
            if not group.calls:
                self._close(group)

    def _open(self, address: str | None, *, in_doubt: bool) -> Group:
        group = Group(address, in_doubt)
        self._groups.add(group)
        return group

    def _pause(self, address: str, delay: float, *, in_doubt: bool) -> Group:
        group = self._open(address, in_doubt=in_doubt)
        group.timer = self._loop.call_later(delay, lambda: self._dispatch(self._close(group)))
        return group

    def _close(self, group: Group) -> list[Pending]:
        self._groups.discard(group)
        if self._resting.get(group.address) is group:
            del self._resting[group.address]
        return group.disband()
