"""One connection to one node: a reply for each call, credits, and the watch that is kept on it."""

import asyncio
import itertools
from collections import OrderedDict, defaultdict, deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from operator import itemgetter
from typing import Any, Protocol, TypeAlias

from .._errors import ErrorCode, TidewaterError
from . import _wire
from ._protocol import Health, Message, address_of
from ._timing import now
from ._wire import Frame, Kind

# Time is counted in ticks, so that a stall of this process, as while another thread holds the interpreter, is not held
# against the node.
_TICK = 0.1
_SILENT_AFTER = 10
_SILENT_BEFORE_HELLO = 20
_PING_AFTER = 10
_SLOW_AFTER = 10
_DEAD_AFTER = 50
# How long a connection that the other machine has accepted may wait for its hello. A new one would only queue again.
_LONGEST_QUEUE = 200

# Four times the node's deadline, which a call may use once for credit and once for its reply.
_LOST_AFTER_S = 120
_SPARE_AFTER_S = 60
# Behind more rows than this, a late ping may show only that the client's own link is narrow.
_FEW_BYTES = 256 << 10

_PING_ID = 1
_STREAM_OF: Callable[[Message], tuple[Any, ...]] = itemgetter("table_id", "tablet", "stream", "token", "schema_id")


class Socket(Protocol):
    """A WebSocket. Each method fails with a `TidewaterError` once it is broken."""

    async def send(self, message: bytes) -> None: ...

    async def receive(self) -> bytes: ...

    async def abort(self) -> None: ...


# Opens a socket to an address. It calls back once the other machine has accepted it, before any handshake.
Dial: TypeAlias = Callable[[str, Callable[[], None]], Awaitable[Socket]]


class Listener(Protocol):
    async def admit(self, connection: "Connection", node: str, routes: Message) -> None:
        """Raises if the node that has said hello is not to be used. Nothing is sent to it meanwhile."""
        ...

    def judge(self, connection: "Connection", cause: TidewaterError) -> TidewaterError:
        """What the calls of a connection that was never admitted are told."""
        ...

    def answered(self, reply: Message) -> None: ...

    def ticked(self) -> None: ...

    def greeted(self, connection: "Connection", node: str, routes: Message) -> None: ...

    def pushed(self, routes: Message) -> None: ...

    def changed(self, connection: "Connection", health: Health) -> None: ...


@dataclass(eq=False, slots=True)
class _Call:
    number: int
    fields: Message
    reply: asyncio.Future[Message]
    began: int
    known_to_node: bool = False
    granted: bool = False
    unasked_bytes: int = 0
    owed_s: int = 0  # for how long the node has answered pings, and not this

    @property
    def row_bytes(self) -> int:
        return len(self.fields["rows"]) if self.fields["op"] == "append" else 0

    @property
    def stream(self) -> tuple[Any, ...]:
        return _STREAM_OF(self.fields)


class Connection:
    """It lives on one event loop, and once closed it stays closed."""

    def __init__(self, address: str, dial: Dial, listener: Listener) -> None:
        self.closed = False
        self.address = address
        self._listener = listener
        self._numbers = itertools.count()
        self._calls: dict[int, _Call] = {}
        self._allowance: int | None = None
        self._unasked_bytes = 0
        self._streams: OrderedDict[tuple[Any, ...], int] = OrderedDict()
        self._asking: defaultdict[tuple[Any, ...], deque[_Call]] = defaultdict(deque)
        self._unwritten: deque[Frame] = deque()
        self._has_unwritten = asyncio.Event()
        self._ticks = self._heard_at = self._ping_answered_at = self._aged_at = self._patient_until = 0
        self._ping_overtook = False
        self._granted_to: set[tuple[Any, ...]] = set()  # since calls were last aged
        self._pinged_at: int | None = 0
        self.used_at = now()
        self._accepted = self._ping_is_telling = self._slow = self._silent = False
        self._timer: asyncio.TimerHandle | None = None
        self._task = asyncio.create_task(self._serve(dial))
        self._keep_watch()

    @property
    def greeted(self) -> bool:
        return self._allowance is not None and not self.closed

    @property
    def is_in_use(self) -> bool:
        return self.greeted and not self._silent and not self.is_spare

    @property
    def is_spare(self) -> bool:
        """Whether it has long carried nothing, or is still being opened for calls that have gone another way."""
        return not self._calls and (not self.greeted or now() - self.used_at >= _SPARE_AFTER_S)

    def send(self, fields: Message) -> asyncio.Future[Message]:
        """Cancelling the future tells the node to stop waiting."""
        number = next(self._numbers) % (2**31 - 1) + 1
        call = _Call(number, fields, asyncio.get_running_loop().create_future(), self._ticks)
        if not self._calls and self._pinged_at is None:
            self._heard_at = self._ticks
            # A node that was left for being slow is pinged no more, so only this can clear its name.
            if self._slow and fields["op"] == "routes":
                self._ping()
        self._calls[number] = call
        self.used_at = now()
        call.reply.add_done_callback(partial(self._withdraw, call))
        self._keep_watch()
        if self.greeted:
            self._begin(call)
        return call.reply

    def close(self, cause: TidewaterError) -> None:
        if self.closed:
            return
        self.closed = True
        self._task.cancel()
        if self._timer is not None:
            self._timer.cancel()
        self._listener.changed(self, Health.CLOSED)
        calls, self._calls = self._calls, {}
        self._unwritten.clear()
        self._asking.clear()
        for call in calls.values():
            if not call.reply.done():
                call.reply.set_exception(cause)

    def _accept(self) -> None:
        self._accepted = True

    async def _serve(self, dial: Dial) -> None:
        try:
            socket = await dial(address_of(self.address), self._accept)
            try:
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._write(socket))
                    tasks.create_task(self._read(socket))
            finally:
                await socket.abort()
        except Exception as failure:
            cause = failure.exceptions[0] if isinstance(failure, ExceptionGroup) else failure
            garbled = TidewaterError(ErrorCode.UNAVAILABLE, f"{self.address} sent what is not Tidewater's: {cause!r}")
            fault = cause if isinstance(cause, TidewaterError) else garbled
            self.close(self._listener.judge(self, fault) if self._allowance is None else fault)

    async def _write(self, socket: Socket) -> None:
        while await self._has_unwritten.wait():
            frames, size = [], 0
            while self._unwritten and size < _wire.MESSAGE_BYTES:
                frames.append(self._unwritten.popleft())
                size += sum(map(len, frames[-1]))
            if not self._unwritten:
                self._has_unwritten.clear()
            for message in _wire.messages(frames):
                await socket.send(message)
            # A fast link never makes this wait, and replies must be read too.
            await asyncio.sleep(0)

    async def _read(self, socket: Socket) -> None:
        reader = _wire.Reader()
        while True:
            frames = reader.feed(await socket.receive())
            self._heard_at = self._ticks
            if self._silent and self.greeted:
                self._silent = False
                self._listener.changed(self, Health.SLOW if self._slow else Health.UP)
            for kind, number, body in frames:
                if kind == Kind.HELLO:
                    await self._greet(_wire.reply_in(kind, body))
                else:
                    self._received(kind, number, body)

    async def _greet(self, hello: Message) -> None:
        await self._listener.admit(self, hello["node"], hello["routes"])
        self._allowance, self._pinged_at, self._silent = hello["allowance"], None, False
        self._heard_at = self._ticks
        for waiting in list(self._calls.values()):
            self._begin(waiting)
        self._listener.greeted(self, hello["node"], hello["routes"])

    def _received(self, kind: int, number: int, body: bytes) -> None:
        if kind == Kind.ROUTES:
            self._listener.pushed(_wire.reply_in(kind, body))
        elif kind == Kind.ALIVE:
            if number == _PING_ID and self._pinged_at is not None:
                if self._slow and self._ticks - self._pinged_at < _SLOW_AFTER:
                    self._slow = False
                    self._listener.changed(self, Health.UP)
                self._pinged_at, self._ping_answered_at = None, self._ticks
                if not self._ping_overtook and self._ticks - self._aged_at >= _PING_AFTER:
                    self._age_calls()
        elif kind == Kind.ALLOWANCE and self._allowance is not None:
            self._allowance = int.from_bytes(body)
        elif kind == Kind.PATIENCE:
            self._patient_until = self._ticks + round(int.from_bytes(body) / 1000 / _TICK)
        elif (call := self._calls.get(number)) is None:
            return
        elif kind == Kind.GO:
            call.granted = True
            self._granted_to.add(call.stream)
            self._send_granted(call.stream)
        elif kind in (Kind.REPLY, Kind.APPENDED, Kind.REPLY_WITH_ROWS):
            reply = _wire.reply_in(kind, body)
            self._forget(call)
            self._listener.answered(reply)
            if not call.reply.done():
                call.reply.set_result(reply)

    def _age_calls(self) -> None:
        """Gives a call that the node has lost the answer that its deadline would have.

        Only seconds count in which a ping was answered that went behind every call, so slowness makes none seem lost.
        """
        self._aged_at = self._ticks
        in_line = {call for stream in self._granted_to for call in self._asking.get(stream, ())}
        self._granted_to.clear()
        for call in list(self._calls.values()):
            call.owed_s = 0 if call in in_line else call.owed_s + 1
            if call.owed_s > _LOST_AFTER_S + call.fields.get("wait_millis", 0) / 1000 and not call.reply.done():
                self._withdraw(call, None)
                message = f"{self.address} has lost the call, and its outcome is unknown"
                call.reply.set_result({"result": "error", "code": "unavailable", "message": message})

    def _begin(self, call: _Call) -> None:
        if call.reply.done():
            return
        call.known_to_node = True
        if call.fields["op"] != "append":
            self._queue(_wire.call(call.number, call.fields))
            return
        assert self._allowance is not None
        size = call.row_bytes
        if self._unasked_bytes + size <= self._allowance and call.stream not in self._asking:
            call.unasked_bytes = size
            self._unasked_bytes += size
            self._queue(_wire.append(call.number, self._number_of(call), call.fields))
        else:
            self._asking[call.stream].append(call)
            self._queue(_wire.ask(call.number, self._number_of(call), size))

    def _send_granted(self, stream: tuple[Any, ...]) -> None:
        """A stream's appends leave in order, whatever the order of their grants."""
        asking = self._asking[stream]
        while asking and (asking[0].granted or asking[0].number not in self._calls):
            call = asking.popleft()
            if call.number in self._calls and not call.reply.done():
                self._queue(_wire.append(call.number, self._number_of(call), call.fields))
        if not asking:
            del self._asking[stream]
            self._granted_to.discard(stream)

    def _number_of(self, append: _Call) -> int:
        """A stream has a number for each format that it sends, and one order."""
        stream = append.stream, append.fields["format"]
        if stream not in self._streams:
            full = len(self._streams) == _wire.STREAM_NUMBERS
            self._streams[stream] = self._streams.popitem(last=False)[1] if full else len(self._streams)
            self._queue(_wire.bind(self._streams[stream], append.fields))
        self._streams.move_to_end(stream)
        return self._streams[stream]

    def _withdraw(self, call: _Call, _: object) -> None:
        if call.number in self._calls:
            if call.known_to_node:
                self._queue(_wire.frame(Kind.CANCEL, call.number))
                # A caller that gives up sooner than this class would must not keep a dead connection in use for ever.
                self._ping()
            self._forget(call)

    def _forget(self, call: _Call) -> None:
        del self._calls[call.number]
        self._unasked_bytes -= call.unasked_bytes
        if call.fields["op"] == "append" and self._asking:
            self._send_granted(call.stream)

    def _queue(self, frame: Frame) -> None:
        self._unwritten.append(frame)
        self._has_unwritten.set()

    def _ping(self) -> None:
        """It waits behind all that the socket holds, so a late one shows a crawling connection or a dead one."""
        if self._pinged_at is None:
            self._pinged_at = self._ticks
            granted = sum(call.row_bytes for call in self._calls.values() if call.granted)
            self._ping_is_telling = self._unasked_bytes + granted <= _FEW_BYTES
            self._ping_overtook = bool(self._unwritten)
            self._unwritten.appendleft(_wire.frame(Kind.PING, _PING_ID))
            self._has_unwritten.set()
            self._keep_watch()

    def _keep_watch(self) -> None:
        if self._timer is None and not self.closed and (self._calls or self._pinged_at is not None):
            self._timer = asyncio.get_running_loop().call_later(_TICK, self._tick)

    def _tick(self) -> None:
        self._timer = None
        self._ticks += 1
        if self._ticks >= self._patient_until:
            self._judge()
        elif self._pinged_at is not None:
            self._pinged_at = self._ticks
        self._keep_watch()
        self._listener.ticked()

    def _judge(self) -> None:
        if not self._silent and self._ticks - self._heard_at >= (
            _SILENT_AFTER if self.greeted else _SILENT_BEFORE_HELLO
        ):
            self._silent = True
            self._listener.changed(self, Health.SILENT)
        if self._pinged_at is None:
            oldest = next(iter(self._calls.values()), None)
            if oldest is not None and self._ticks - max(oldest.began, self._ping_answered_at) >= _PING_AFTER:
                self._ping()
        else:
            self._await_ping(self._ticks - self._pinged_at)

    def _await_ping(self, waited: int) -> None:
        """A connection on which the node is heard is kept however late it is: a new one would only add to the work."""
        if self.greeted:
            is_dead = min(waited, self._ticks - self._heard_at) >= _DEAD_AFTER
        else:
            is_dead = waited >= (_LONGEST_QUEUE if self._accepted else _DEAD_AFTER)
        if is_dead:
            self.close(TidewaterError(ErrorCode.UNAVAILABLE, f"{self.address} did not answer"))
        elif self._ping_is_telling and not self._slow and waited >= _SLOW_AFTER:
            self._slow = True
            if not self._silent:
                self._listener.changed(self, Health.SLOW)
