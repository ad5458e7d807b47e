"""One response of /v1/watch, and the clock of its proofs. client/watch*.go of the Go client explains the constants."""

import contextlib
import math
import random
import threading
import time
from collections.abc import Callable, Generator
from typing import Any

from ._attempt import (
    MAX_VALUE_SIZE,
    NETWORK_ERRORS,
    PROBLEM_TYPE_PREFIX,
    SOCKET_TIMEOUT_SECONDS,
    Attempt,
    Reply,
    Request,
    parse_json_object,
)
from ._errors import ShiftKVError

MAX_PROOF_AGE_SECONDS = 2.9
MAX_RECONNECTION_JITTER_SECONDS = 1.0
MIN_BYTES_PER_SECOND = 8 << 10
MIN_CLOCK_STEP_SECONDS = 0.05
MAX_LINE_SIZE = 7 * MAX_VALUE_SIZE
READ_SIZE = 1 << 16

Event = tuple[str, dict[str, Any]]


class SuspensionClock:
    """A monotonic clock that also counts a suspension of the machine, which only the wall clock shows."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._wall_offset = time.time() - time.monotonic()
        self._skipped_seconds = 0.0

    def get_time(self) -> float:
        with self._lock:
            monotonic_time = time.monotonic()
            step = time.time() - monotonic_time - self._wall_offset
            if abs(step) >= MIN_CLOCK_STEP_SECONDS:
                self._wall_offset += step
                self._skipped_seconds += max(step, 0)
            return monotonic_time + self._skipped_seconds


def create_no_proof_error() -> ShiftKVError:
    return ShiftKVError("timeout", "no node has proved in time that the keys are current")


def decode_end(fields: dict[str, Any]) -> ShiftKVError:
    code = str(fields.get("problem", "stream-expired")).removeprefix(PROBLEM_TYPE_PREFIX)
    return ShiftKVError(code, "the node has ended the stream")


class Stream(Attempt):
    """`read_events` runs in its own thread, and another thread may call `cancel`."""

    # Not later than the arrival of the request at the node, on the clock that `read_events` gets.
    sent_at = 0.0
    # Counts the proofs that had expired when the next arrived.
    lapse_count = 0
    has_proof = False
    # Applies to `MIN_BYTES_PER_SECOND` until the first proof.
    rate_halving_count = 0
    # A time of `time.monotonic`, once the headers of a stream have arrived.
    accepted_at = -math.inf
    # The response, if it is not a stream.
    refusal = Reply()
    # A time of `time.monotonic`, or 0 until the first event begins.
    _deadline = 0.0

    def read_events(
        self, target: str, clock: SuspensionClock, claim_batch: Callable[[], bool]
    ) -> Generator[Event, None, None]:
        """End only by raising ShiftKVError. Call `claim_batch` when the first event begins, and end if it is false."""
        try:
            with contextlib.closing(self._create_connection()) as connection:
                connection.connect()
                connected_socket = connection.sock
                self._enable_cancellation(connected_socket)
                self.sent_at = clock.get_time()
                self._send_request(connection, Request("GET", target, {"Accept": "text/event-stream"}))
                with connection.getresponse() as response:
                    if response.status != 200 or response.headers.get_content_type() != "text/event-stream":
                        self.refusal = self._decode_response(
                            response.status, response.headers, response.read(MAX_VALUE_SIZE)
                        )
                        raise self.refusal.error or ShiftKVError(
                            "unexpected-response", "the response is no event stream"
                        )
                    self._check_binding(response.status, response.headers, {})
                    self.accepted_at = time.monotonic()
                    parser, jitter = EventParser(), random.uniform(0, MAX_RECONNECTION_JITTER_SECONDS)
                    while chunk := response.read1(READ_SIZE):
                        events = parser.parse_chunk(chunk)
                        if self._deadline:
                            min_rate = MIN_BYTES_PER_SECOND >> (0 if self.has_proof else self.rate_halving_count)
                            remaining = self._deadline - time.monotonic() + len(chunk) / min_rate
                            self.extend_deadline(min(remaining, MAX_PROOF_AGE_SECONDS))
                        elif not parser.has_started:
                            self._check_start(events)
                            continue
                        elif claim_batch():
                            self.extend_deadline(MAX_PROOF_AGE_SECONDS)
                        else:
                            break
                        yield from events
                        if (timeout := self._deadline + jitter - time.monotonic()) <= 0:
                            raise TimeoutError
                        # The response closes the socket after its last byte.
                        with contextlib.suppress(OSError):
                            connected_socket.settimeout(timeout)
            raise EOFError("the stream has ended")
        except TimeoutError:
            raise create_no_proof_error() from None
        except (*NETWORK_ERRORS, EOFError) as error:
            raise self._describe_network_error(error) from None
        finally:
            self.cancel()

    def _check_start(self, events: list[Event]) -> None:
        if events:
            raise decode_end(events[0][1])
        if time.monotonic() - self.accepted_at > SOCKET_TIMEOUT_SECONDS:
            raise TimeoutError

    def extend_deadline(self, remaining_seconds: float) -> None:
        self._deadline = max(self._deadline, time.monotonic() + remaining_seconds)


class EventParser:
    """Parses the Server-Sent Events of a node, each of which has one data line with a JSON object."""

    def __init__(self) -> None:
        # Comments and an end do not show that the node can read the keys.
        self.has_started = False
        self._partial_line = bytearray()
        self._fields: dict[bytes, bytes] = {}

    def parse_chunk(self, chunk: bytes) -> list[Event]:
        """Return the events that `chunk` completes."""
        events = []
        for part in chunk.splitlines(keepends=True):
            self._partial_line += part
            if len(self._partial_line) > MAX_LINE_SIZE:
                raise ShiftKVError("unexpected-response", f"a line of the stream exceeds {MAX_LINE_SIZE} bytes")
            if not part.endswith(b"\n"):
                continue
            line, self._partial_line = bytes(self._partial_line).rstrip(b"\r\n"), bytearray()
            name, _, value = line.partition(b":")
            if name in (b"event", b"data"):
                self._fields[name] = value.strip()
                self.has_started |= self._fields.get(b"event", b"end") != b"end"
            elif not line:
                if len(self._fields) == 2:
                    events.append((self._fields[b"event"].decode(), parse_json_object(self._fields[b"data"])))
                self._fields = {}
        return events
