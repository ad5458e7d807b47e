"""The successive streams of the keys that fit into one request."""

import base64
import contextlib
import math
import random
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlencode

from ._attempt import PROBLEM_TYPE_PREFIX, parse_integer
from ._binding import Binding, create_moved_error
from ._cluster import Endpoint
from ._encoding import Item
from ._errors import ShiftKVError
from ._watch_stream import (
    MAX_PROOF_AGE_SECONDS,
    MAX_RECONNECTION_JITTER_SECONDS,
    Event,
    Stream,
    SuspensionClock,
    create_no_proof_error,
    decode_end,
)

MIN_ATTEMPT_INTERVAL_SECONDS = 0.5
MAX_ATTEMPT_INTERVAL_SECONDS = 5.0
ATTEMPT_INTERVAL_FACTOR = 1.2
ACCEPTED_ATTEMPT_DELAY_SECONDS = 1.0
STABLE_STREAM_AGE_SECONDS = 5.0
MAX_LAPSE_COUNT = 4
MAX_RATE_HALVING_COUNT = 3
MAX_CLOCK_DRIFT = 1e-4
MAX_RESUME_SIZE = 640


@dataclass
class KeyState:
    """`version` outlasts a deletion, because a later value must exceed it. It is 0 before the first value."""

    version: int
    is_absent: bool = False
    # The cluster of `version`.
    cluster_id: str = field(default="", compare=False)


@dataclass(frozen=True)
class BatchOwner:
    """`condition` guards the owner and all of its batches. `on_change` is called with it."""

    binding: Binding
    clock: SuspensionClock
    condition: threading.Condition
    on_change: Callable[[bytes, Item | None], None]


class Batch:
    """Hedges to random nodes until one stream has won, and opens the next only after that has ended.

    A node reads every key after the request has arrived, so no stream starts with an older state than the last one
    delivered. Versions alone could not ensure that, because an absence has none.
    """

    def __init__(self, owner: BatchOwner, states: dict[bytes, KeyState], current_until: float) -> None:
        self.current_until = current_until
        self._owner = owner
        self._states = states
        self._last_failure = create_no_proof_error()
        # The keys for which the stream must send a change before it can be current, with the error of an outdated one.
        self._unconfirmed: dict[bytes, ShiftKVError | None] = {}
        self._resume = ""
        self._streams: dict[Endpoint, Stream] = {}
        self._winner: Stream | None = None
        self._retry_times: dict[Endpoint, float] = {}
        self._interval = MIN_ATTEMPT_INTERVAL_SECONDS
        self._next_attempt_time = 0.0
        self._attempt_count = 0
        self._rate_halving_count = 0
        self._is_closed = False
        self._wakeup = threading.Event()
        threading.Thread(target=self._start_attempts, daemon=True).start()

    def get_cause(self) -> ShiftKVError:
        """Explain why the batch is not current after `current_until`."""
        return next(filter(None, self._unconfirmed.values()), self._last_failure)

    def close(self) -> None:
        self._is_closed = True
        self._cancel_streams()
        self._wakeup.set()

    def _start_attempts(self) -> None:
        while not self._is_closed:
            with self._owner.condition:
                self._wakeup.clear()
                if self._is_closed:
                    return
                now = time.monotonic()
                for stream in self._streams.values():
                    self._next_attempt_time = max(
                        self._next_attempt_time, stream.accepted_at + ACCEPTED_ATTEMPT_DELAY_SECONDS
                    )
                if not self._winner and now >= self._next_attempt_time:
                    self._start_attempt(now)
                    self._next_attempt_time = now + self._interval * random.uniform(0.75, 1.25)
                    self._interval = min(self._interval * ATTEMPT_INTERVAL_FACTOR, MAX_ATTEMPT_INTERVAL_SECONDS)
                timeout = None if self._winner else self._next_attempt_time - now
            self._wakeup.wait(timeout)

    def _start_attempt(self, now: float) -> None:
        """Prefer a node that has not failed. Do nothing if every node is pending, or within its Retry-After."""
        cluster = self._owner.binding.cluster
        idle = [
            node for node in cluster.endpoints if node not in self._streams and self._retry_times.get(node, now) <= now
        ]
        if not idle:
            return
        self._attempt_count += 1
        preferred = [node for node in cluster.fixed_endpoints if self._attempt_count % 2 == 1 and node in idle]
        endpoint = random.choice(preferred or [node for node in idle if node not in self._retry_times] or idle)
        parameters: list[tuple[str, bytes | str | int]] = []
        for key, state in self._states.items():
            if state.cluster_id != cluster.id:
                state.version, state.cluster_id, self._resume = 0, cluster.id, ""
            parameters.append(("key", key))
            if state.is_absent or state.version:
                parameters.append(("if_none_match", 0 if state.is_absent else state.version))
        target = "/v1/watch?" + urlencode(parameters + ([("resume", self._resume)] if self._resume else []))
        stream = self._streams[endpoint] = Stream(endpoint, cluster.id, cluster.tls_context)
        try:
            threading.Thread(target=self._read_stream, args=(endpoint, stream, target), daemon=True).start()
        except RuntimeError as error:
            self._record_failure(endpoint, stream, ShiftKVError("network-error", f"no thread for a stream: {error}"))

    def _read_stream(self, endpoint: Endpoint, stream: Stream, target: str) -> None:
        events = stream.read_events(target, self._owner.clock, lambda: self._claim_batch(endpoint, stream))
        try:
            with contextlib.closing(events):
                for event in events:
                    with self._owner.condition:
                        if self._is_closed:
                            return
                        self._apply_event(stream, event)
        except ShiftKVError as error:
            self._owner.binding.look_up_successor(stream, stream.refusal)
            self._record_failure(endpoint, stream, error)
        except (TypeError, ValueError) as error:
            self._record_failure(endpoint, stream, ShiftKVError("unexpected-response", f"invalid event: {error!r}"))

    def _claim_batch(self, endpoint: Endpoint, stream: Stream) -> bool:
        self._owner.binding.record_answer(stream)
        with self._owner.condition:
            if self._streams.get(endpoint) is not stream:
                return False
            del self._streams[endpoint]
            self._cancel_streams()
            self._streams[endpoint] = self._winner = stream
            stream.rate_halving_count = self._rate_halving_count
            self._unconfirmed = {key: None for key, state in self._states.items() if state == KeyState(0)}
            return True

    def _cancel_streams(self) -> None:
        while self._streams:
            self._streams.popitem()[1].cancel()

    def _record_failure(self, endpoint: Endpoint, stream: Stream, error: ShiftKVError) -> None:
        with self._owner.condition:
            if self._streams.get(endpoint) is not stream:
                return
            del self._streams[endpoint]
            now, self._last_failure = time.monotonic(), error
            self._retry_times[endpoint] = now + stream.refusal.retry_after_seconds
            if stream.refusal.is_cluster_overloaded:
                self._next_attempt_time = max(self._next_attempt_time, self._retry_times[endpoint] + random.random())
            if stream is self._winner:
                halving_count = min(self._rate_halving_count + 1, MAX_RATE_HALVING_COUNT)
                self._rate_halving_count = 0 if stream.has_proof else halving_count
                # The time of these ends was already random.
                was_random = error.code in ("timeout", "stream-expired")
                jitter = (random.random() - was_random) * MAX_RECONNECTION_JITTER_SECONDS
                self._winner, self._next_attempt_time = (
                    None,
                    now + self._interval - MIN_ATTEMPT_INTERVAL_SECONDS + jitter,
                )
                self._wakeup.set()

    def _apply_event(self, stream: Stream, event: Event) -> None:
        name, fields = event
        if stream.cluster_id != self._owner.binding.cluster.id:
            raise create_moved_error()
        if name == "change":
            self._apply_change(fields)
        elif name == "current" and not self._unconfirmed:
            self._resume = str(fields.get("resume", ""))[:MAX_RESUME_SIZE]
            self._apply_proof(stream, fields.get("as_of_ms", -math.inf) / 1000 * (1 - MAX_CLOCK_DRIFT))
        elif name == "end":
            raise decode_end(fields)

    def _apply_proof(self, stream: Stream, proven_age: float) -> None:
        now = self._owner.clock.get_time()
        stream.lapse_count += stream.has_proof and now >= self.current_until
        # A proof from the future shows that the node's clock has gained on this one, which affects later proofs too.
        stream.sent_at, stream.has_proof = min(stream.sent_at, now - proven_age), True
        self.current_until = max(self.current_until, stream.sent_at + proven_age + MAX_PROOF_AGE_SECONDS)
        stream.extend_deadline(self.current_until - now)
        self._last_failure = create_no_proof_error()
        if proven_age >= STABLE_STREAM_AGE_SECONDS:
            self._interval, self._retry_times = MIN_ATTEMPT_INTERVAL_SECONDS, {}
        self._owner.condition.notify_all()
        if stream.lapse_count >= MAX_LAPSE_COUNT:
            raise ShiftKVError("stream-delayed", "the stream's proofs keep expiring before the next arrives")

    def _apply_change(self, fields: dict[str, Any]) -> None:
        key, value = decode_bytes(fields, "key"), decode_bytes(fields, "value")
        version = parse_integer(str(fields.get("version")))
        item = Item(value, version) if fields.get("status") == 200 and version and value is not None else None
        if (
            key is None
            or key not in self._states
            or (not item and fields.get("problem") != PROBLEM_TYPE_PREFIX + "not-found")
        ):
            raise ValueError(f"change of key {key!r} with status {fields.get('status')!r}")
        state = self._states[key]
        is_repeated = state == KeyState(version) if item else state.is_absent
        if item and not is_repeated and version <= state.version:
            message = f"a node has sent version {version} of key {key!r}, not newer than the known {state.version}"
            self._unconfirmed[key] = ShiftKVError("unexpected-response", message)
            return
        self._unconfirmed.pop(key, None)
        if not is_repeated:
            state.version, state.is_absent = version if item else state.version, not item
            self._owner.on_change(key, item)


def decode_bytes(fields: dict[str, Any], name: str) -> bytes | None:
    if name in fields:
        return str(fields[name]).encode()
    return base64.b64decode(fields[name + "_base64"], validate=True) if name + "_base64" in fields else None
