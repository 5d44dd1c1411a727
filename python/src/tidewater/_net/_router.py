"""The one layer of retries: where each call goes, and when it goes again. Java's protocol.routing has the rules."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random

from .._errors import ErrorCode, TidewaterError
from ._cluster import Nodes, RouteTable
from ._protocol import Health, Message, Transport, position_of_call, reply_of
from ._search import RouteSearch
from ._shortcuts import Shortcuts
from ._timing import RETRY
from ._wire import as_json

# A hand-over takes one hint, or two if this client is far behind. More suggest nodes that disagree.
_HINTS_FOLLOWED_AT_ONCE = 2
# Nothing is known of the first node that a client tries, so it gets less patience than any other, and only once.
_FIRST_CONTACT_S = 0.7
# The pauses between these add up to about 4 s, which outlasts a takeover. Then the relay itself is suspected.
_REFUSALS_THROUGH_A_RELAY = 6
# A checkpoint's call is sent once more if a node sits on it. Other calls may be large or have an order.
_COPIED_OPS = ("seal", "watch")
_COPY_AFTER_S = 10
_PROMPT_S = 1


@dataclass(eq=False, slots=True)
class _Pending:
    """A call without a final answer. It is under way, or pausing, or else waits for an owner or for its node."""

    call: Message
    position: int | None
    result: asyncio.Future[Message]
    on_retry: Callable[[TidewaterError], None] | None
    # Who was believed to own its position when it was last placed, and the node that it went to or waits for.
    owner: str | None = None
    target: str | None = None
    attempt: asyncio.Future[Message] | None = None
    # The attempt's second copy, or the timer that will send it.
    copy: asyncio.Future[Message] | asyncio.TimerHandle | None = None
    pause: asyncio.TimerHandle | None = None
    sent_at: float = 0
    refusals: int = 0
    # Its rows have been sent a second time because a relay was late, which happens only once.
    copied: bool = False
    # It has been refused in a way that suggests that another node knows better.
    misdirected: bool = False

    @property
    def is_append(self) -> bool:
        return bool(self.call["op"] == "append")

    def stop(self) -> None:
        for waiting in (self.attempt, self.copy, self.pause):
            if waiting is not None:
                waiting.cancel()
        self.attempt = self.copy = self.pause = None

    def fail(self, cause: TidewaterError) -> None:
        self.stop()
        if not self.result.done():
            self.result.set_exception(cause)

    def report(self, cause: TidewaterError) -> None:
        """In a turn of its own, so that a listener that raises cannot strand the call."""
        if self.on_retry is not None:
            self.result.get_loop().call_soon(self.on_retry, cause)


class Router:
    """Takes each call to its owner until the answer is final or the call is cancelled. It lives on one event loop."""

    def __init__(
        self,
        seeds: list[str],
        transport: Transport,
        random: Random,
        connect_timeout: float | None,
        zone: str | None = None,
    ) -> None:
        self.random = random
        self._loop = asyncio.get_running_loop()
        self._transport = transport
        self._connect_timeout = connect_timeout
        self._connect_timer: asyncio.TimerHandle | None = None
        # Runs from when another cluster's node answers, until one of this client's own does.
        self._stranger_timer: asyncio.TimerHandle | None = None
        self._nodes = Nodes(seeds, random, zone)
        self.shortcuts = Shortcuts(transport, self._nodes, random, self.answered, self._relay_through)
        self._table = RouteTable()
        self._search = RouteSearch(self, transport, self._nodes, random)
        # In the order in which they were made, which is the order in which those that move together are sent.
        self._calls: dict[_Pending, None] = {}
        # Calls wait out the pause of a node that failed, so that it gets one new connection and not one for each call.
        self._resting: set[str] = set()
        # Appends under way by a path that later ones would not take. Those wait, so that they do not overtake.
        self._on_old_paths: dict[int | None, set[_Pending]] = {}
        self._contact_begun = False
        transport.watcher = self

    def call(self, call: Message, on_retry: Callable[[TidewaterError], None] | None = None) -> asyncio.Future[Message]:
        if call["op"] != "append":
            # A job's argument that cannot be sent must raise here, and not among the connection's other calls.
            as_json(call | {"rows": ""})
        if self._connect_timeout is not None and self._connect_timer is None and not self._nodes.ever_answered:
            self._connect_timer = self._loop.call_later(self._connect_timeout, self._connect_timed_out)
        pending = _Pending(call, position_of_call(call), self._loop.create_future(), on_retry)
        pending.result.add_done_callback(partial(self._withdraw, pending))
        self._calls[pending] = None
        self._place(pending)
        return pending.result

    def changed(self, address: str, health: Health) -> None:
        was_alone = not self._nodes.connected
        self._nodes.changed(address, health)
        if health is Health.UP and self._stranger_timer is not None:
            self._stranger_timer.cancel()
            self._stranger_timer = None
        if health is not Health.CLOSED:
            self._loop.call_soon(self._reconsider)
        if was_alone and self._nodes.connected:
            self._loop.call_soon(self._reconnected)

    def _reconnected(self) -> None:
        """A client that was kept waiting has dialled several nodes. The first to answer is enough."""
        self.shortcuts.reconnected()
        if self._search.stop_unless_stuck():
            self._nodes.give_up_dials({pending.target for pending in self._calls})

    def learned(self, greeter: str | None, routes: Message) -> None:
        self._nodes.learn(routes)
        if greeter is not None:
            self._nodes.greeted_by(greeter)
        if self._table.learn_all(routes["routes"]):
            for pending in self._calls:
                # The node that has just said this passes these calls on by the same routes.
                if greeter is not None and pending.target == greeter:
                    pending.owner = self._owner_of(pending)
            self._loop.call_soon(self._reconsider)

    def contacting(self, address: str) -> None:
        if not self._contact_begun and len(self._nodes.seeds) > 1:
            self._loop.call_later(_FIRST_CONTACT_S, self._leave_first_contact, address)
        self._contact_begun = True
        self._nodes.contacting(address)

    def answered(self, address: str, sent_at: float) -> None:
        if self._nodes.answered(address, self._is_prompt(sent_at)):
            self._loop.call_soon(self._reconsider)

    def _relay_through(self, address: str) -> bool:
        """Makes the node the relay if it is connected and prompt, and says whether it did."""
        if fit := self._nodes.prefer(address):
            self._reconsider()
        return fit

    def _is_prompt(self, sent_at: float) -> bool:
        return self._loop.time() - sent_at < _PROMPT_S

    def _leave_first_contact(self, address: str) -> None:
        if not self._nodes.ever_answered and not self._nodes.is_troubled(address):
            self.changed(address, Health.SILENT)

    def met_stranger(self, address: str) -> None:
        """A cluster that is down is waited for, but one whose address has passed to another is unlikely to return."""
        if self._connect_timeout is not None and self._stranger_timer is None and not self._nodes.connected:
            self._stranger_timer = self._loop.call_later(self._connect_timeout, self._replaced, address)

    def stuck_at(self) -> set[str | None]:
        return {pending.target for pending in self._calls if self._is_stuck(pending)}

    def fail_unrouted(self, cause: TidewaterError) -> None:
        for pending in self._calls:
            if pending.target is None:
                pending.fail(cause)

    def _connect_timed_out(self) -> None:
        self._connect_timer = None
        if not self._nodes.ever_answered:
            message = f"no node answered in {self._connect_timeout:g} s at {', '.join(self._nodes.seeds)}"
            message += self._nodes.last_fault and f": {self._nodes.last_fault}"
            self._fail_all(message)

    def _replaced(self, address: str) -> None:
        self._stranger_timer = None
        self._fail_all(
            f"{address} belongs to another cluster than the one that this client has been using, and no node of that"
            " one answers: connect again, or restart the process, to use the new cluster"
        )

    def _fail_all(self, message: str) -> None:
        self._search.stop()
        for pending in self._calls:
            pending.fail(TidewaterError(ErrorCode.UNAVAILABLE, message))

    def _withdraw(self, pending: _Pending, _: object) -> None:
        del self._calls[pending]
        pending.stop()
        self._leave_old_path(pending)

    def _leave_old_path(self, pending: _Pending) -> None:
        if (others := self._on_old_paths.get(pending.position)) and pending in others:
            others.remove(pending)
            if not others:
                # The empty set stays until those that wait are placed, or a new append could get ahead of them.
                self._loop.call_soon(self._reconsider)

    def _is_stuck(self, pending: _Pending) -> bool:
        if pending.position is None or pending.result.done():
            return False
        if (target := pending.target) is None or pending.misdirected:
            return True
        return self._nodes.is_troubled(target) or (self._nodes.is_late(target) and target != pending.owner)

    def _owner_of(self, pending: _Pending) -> str | None:
        return None if pending.position is None else self._table.owner_of(pending.position)

    def _note_owner(self, pending: _Pending) -> bool:
        """Returns whether it has changed."""
        if (owner := self._owner_of(pending)) == pending.owner:
            return False
        pending.owner = owner
        pending.misdirected = False
        return True

    def _target_for(self, pending: _Pending) -> str | None:
        """A handshake costs more than all of a checkpoint's calls, so a connection that is there is the one to use."""
        owner, nodes = pending.owner, self._nodes
        if owner is None and pending.misdirected:
            return None
        if owner in (nodes.established if pending.is_append else nodes.connected) and not (
            pending.is_append and nodes.is_better_relayed(owner)
        ):
            return owner
        is_first = owner is not None and not nodes.has_any_open and nodes.is_worth_trying(owner)
        return owner if is_first else nodes.choose()

    def _place(self, pending: _Pending) -> None:
        pending.stop()
        self._leave_old_path(pending)
        if pending.result.done():
            return
        self._note_owner(pending)
        target = pending.target = self._target_for(pending)
        would_overtake = pending.position in self._on_old_paths and pending.is_append
        if target is not None and target not in self._resting and not would_overtake:
            self.contacting(target)
            if pending.owner is not None and pending.call["op"] in ("append", "open_stream"):
                self.shortcuts.wrote(pending.owner, len(pending.call.get("rows", b"")))
            pending.sent_at = self._loop.time()
            pending.attempt = self._transport.send(target, pending.call)
            pending.attempt.add_done_callback(partial(self._ended, pending, target))
            if pending.call["op"] in _COPIED_OPS:
                patience = _COPY_AFTER_S + pending.call.get("wait_millis", 0) / 1000
                pending.copy = self._loop.call_later(patience, self._send_copy, pending, target)
        if self._is_stuck(pending):
            self._search.start()

    def _send_copy(self, pending: _Pending, target: str) -> None:
        """The first stays under way, or on a shard that is only slow each would start from the back and none end."""
        pending.copy = copy = self._transport.send(target, pending.call)
        copy.add_done_callback(partial(self._copy_ended, pending))

    def _copy_ended(self, pending: _Pending, copy: asyncio.Future[Message]) -> None:
        if copy.cancelled() or copy.exception() is not None or pending.result.done():
            return
        if (reply := reply_of(pending.call, copy.result()))["result"] != "error":
            pending.result.set_result(reply)

    def _ended(self, pending: _Pending, target: str, attempt: asyncio.Future[Message]) -> None:
        fault = None if attempt.cancelled() else attempt.exception()
        if attempt is not pending.attempt or pending.result.done():
            return
        pending.stop()
        self._leave_old_path(pending)
        if isinstance(fault, TidewaterError):
            self._broke(pending, target, fault)
            return
        self.answered(target, pending.sent_at)
        if (reply := reply_of(pending.call, attempt.result()))["result"] != "error":
            if pending.is_append:
                self.shortcuts.stored(self._is_prompt(pending.sent_at))
            pending.result.set_result(reply)
        elif (refusal := TidewaterError.from_reply(reply)).code.retryable:
            pending.report(refusal)
            self._refused(pending, target, reply)
        else:
            pending.fail(refusal)

    def _broke(self, pending: _Pending, target: str, fault: TidewaterError) -> None:
        if not fault.code.retryable:
            pending.fail(fault)
            return
        if target not in self._resting:
            self._resting.add(target)
            self._loop.call_later(RETRY.after(self._nodes.failed(target, fault), self.random), self._rested, target)
        pending.report(fault)
        self._place(pending)

    def _rested(self, address: str) -> None:
        self._resting.remove(address)
        self._reconsider()

    def _refused(self, pending: _Pending, target: str, refusal: Message) -> None:
        pending.refusals += 1
        hint = refusal.get("route")
        # A standby may be the last to notice a death. The news of it is told once, so its hint must not undo that.
        is_news = hint is not None and hint.get("address") not in self._nodes.gone and self._table.learn(hint)
        if not is_news or pending.owner == self._owner_of(pending):
            self._pause_after(pending, target, refusal)
        if is_news:
            excess = pending.refusals - _HINTS_FOLLOWED_AT_ONCE
            self._reconsider(RETRY.after(excess, self.random) if excess > 0 else 0)

    def _pause_after(self, pending: _Pending, target: str, refusal: Message) -> None:
        asked = (refusal.get("retry_after_millis") or 0) / 1000
        self._pause(pending, max(RETRY.after(pending.refusals, self.random), self.random.uniform(asked, 2 * asked)))
        if not ErrorCode(refusal["code"]).needs_owner:
            return
        if pending.position is None:
            self._nodes.distrust(target)
            return
        lasting = pending.refusals >= _REFUSALS_THROUGH_A_RELAY
        # A relay names the owner that its client knows already if it cannot reach it.
        if pending.owner is not None and (lasting or pending.owner == (refusal.get("route") or {}).get("address")):
            self.shortcuts.bypass_relay(pending.owner)
        if lasting or pending.owner in (None, target):
            pending.misdirected = True
            self._search.start()

    def _pause(self, pending: _Pending, delay: float) -> None:
        pending.stop()
        pending.pause = self._loop.call_later(delay, self._place, pending)

    def _reconsider(self, delay: float = 0) -> None:
        """Places the calls again that have a new owner, after `delay`, and those that need wait no longer."""
        self._on_old_paths.clear()
        for pending in list(self._calls):
            under_way = pending.attempt is not None
            if self._note_owner(pending):
                if under_way:
                    pending.report(TidewaterError(ErrorCode.MOVED, "the shard has a new owner"))
                if delay:
                    self._pause(pending, delay)
                else:
                    self._place(pending)
            elif not under_way and pending.pause is None:
                self._place(pending)
            elif under_way and pending.target is not None:
                self._reconsider_path(pending, pending.target)

    def _reconsider_path(self, pending: _Pending, target: str) -> None:
        nodes, better = self._nodes, self._target_for(pending)
        if better is not None and better != target:
            if self._is_worth_moving(pending, target, better):
                if nodes.is_late(target):
                    pending.copied |= pending.is_append and target in nodes.established
                    how = "silent" if target in nodes.silent else "slow"
                    pending.report(TidewaterError(ErrorCode.UNAVAILABLE, f"{target} is {how}"))
                self._place(pending)
                return
            if pending.is_append:
                self._on_old_paths.setdefault(pending.position, set()).add(pending)
        if self._is_stuck(pending):
            self._search.start()

    def _is_worth_moving(self, pending: _Pending, source: str, to: str) -> bool:
        """A late owner keeps its calls until another is known. Rows leave a late relay only for one that is heard."""
        nodes = self._nodes
        heard = to in nodes.connected and not nodes.is_late(to)
        hopeful = source in nodes.silent and not nodes.is_troubled(to)
        if source not in nodes.established:
            return heard or hopeful
        may_leave = nodes.is_late(source) and source != pending.owner and not pending.copied
        return may_leave and (heard or (hopeful and not pending.is_append))
