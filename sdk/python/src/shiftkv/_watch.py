"""The changes of a set of keys, and whether they are complete."""

import math
import threading
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Generic, Literal, Self
from urllib.parse import quote_plus

from ._binding import Binding
from ._encoding import Item, KeyType, check_version, encode_key
from ._errors import ShiftKVError
from ._watch_batch import MAX_RESUME_SIZE, Batch, BatchOwner, KeyState
from ._watch_stream import MAX_PROOF_AGE_SECONDS, SuspensionClock

MAX_BATCH_KEYS = 32
# Nodes and common proxies accept 8 KiB of request line and headers.
MAX_BATCH_QUERY_SIZE = 6 << 10
KEY_QUERY_OVERHEAD = len(f"&key=&if_none_match={1 << 64}")
# Bounds the delay of an update after a suspension of the machine, which timeouts do not count.
STATUS_CHECK_INTERVAL_SECONDS = 0.5

Status = Literal["current", "disconnected"]


@dataclass(frozen=True)
class Update(Generic[KeyType]):
    """The difference from the previous update. `changes` has None for an absent key.

    With the status `current`, the changes so far include every change that was acknowledged over 3 s ago, or a later
    one. With `disconnected`, which `cause` explains, changes may be missing, and the watch reconnects by itself.
    """

    changes: dict[KeyType, Item | None]
    status: Status
    cause: ShiftKVError | None = None


class Watch(Generic[KeyType]):
    """An iterator that returns an Update whenever a key or the status has changed. Use it in a `with` statement.

    A key's versions never decrease, and may be skipped: a slow consumer gets only the newest value. One thread should
    iterate, and any may call the other methods. A watch does not survive a fork.
    """

    def __init__(self, binding: Binding) -> None:
        self._clock = SuspensionClock()
        self._started_at = self._clock.get_time()
        self._condition = threading.Condition()
        self._owner = BatchOwner(binding, self._clock, self._condition, self._add_change)
        self._batches: list[Batch] = []
        self._caller_keys: dict[bytes, KeyType] = {}
        self._states: dict[bytes, KeyState] = {}
        # The changes that have not been returned. Meanwhile, `_returned_until` limits the status.
        self._pending: dict[bytes, Item | None] = {}
        self._returned_until = -math.inf
        self._returned_status: Status | None = None
        # Set once `get_status` has contradicted `_returned_status`, so that the consumer also learns of the recovery.
        self._is_update_due = False
        self._is_closed = False

    def set_keys(self, keys: Iterable[KeyType], *, known_versions: Mapping[KeyType, int] | None = None) -> None:
        """Replace the set of keys. After an error, it is unchanged. No later update has a removed key.

        `known_versions` applies to the added keys, and the status is `disconnected` until their state has arrived.
        """
        if isinstance(keys, str | bytes):
            raise TypeError(f"keys has type {type(keys).__name__}, expected a list of keys")
        caller_keys = {encode_key(key): key for key in keys}
        versions = {
            encode_key(key): check_version(f"known_versions[{key!r}]", version)
            for key, version in (known_versions or {}).items()
        }
        with self._condition:
            if self._is_closed:
                raise ValueError("the watch is closed")
            previous_keys = self._caller_keys.keys()
            if caller_keys.keys() == previous_keys:
                self._caller_keys = caller_keys
                return
            current_until = self._get_current_until() if caller_keys.keys() <= previous_keys else -math.inf
            cluster_id = self._owner.binding.cluster.id
            states = {
                key: self._states.get(key) or KeyState(versions.get(key, 0), cluster_id=cluster_id)
                for key in caller_keys
            }
            self._replace_batches(states, current_until)
            self._caller_keys, self._states = caller_keys, states
            self._pending = {key: item for key, item in self._pending.items() if key in caller_keys}
            self._condition.notify_all()

    def get_status(self) -> Status:
        """Return the status, at this instant, of the changes that have been returned."""
        with self._condition:
            if self._clock.get_time() < self._get_returned_until() and not self._is_closed:
                return "current"
            self._is_update_due = self._returned_status == "current"
            return "disconnected"

    def close(self) -> None:
        """End the connections and the iteration."""
        with self._condition:
            self._is_closed = True
            for batch in self._batches:
                batch.close()
            self._condition.notify_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Update[KeyType]:
        """The first call waits up to 3 s for `current`."""
        with self._condition:
            while not self._is_closed:
                now, until = self._clock.get_time(), self._get_current_until()
                status: Status = "current" if now < until else "disconnected"
                is_starting = (
                    not self._returned_status and now >= until and now < self._started_at + MAX_PROOF_AGE_SECONDS
                )
                if not is_starting and (self._pending or status != self._returned_status or self._is_update_due):
                    changes = {self._caller_keys[key]: item for key, item in self._pending.items()}
                    self._pending, self._returned_status, self._is_update_due = {}, status, False
                    causes = (batch.get_cause() for batch in self._batches if batch.current_until <= now)
                    return Update(changes, status, next(causes, None))
                self._condition.wait(min(until - now if now < until else math.inf, STATUS_CHECK_INTERVAL_SECONDS))
        raise StopIteration

    def _replace_batches(self, states: dict[bytes, KeyState], current_until: float) -> None:
        """Keep the previous batches if a thread cannot start. The new ones wait for the condition."""
        unused: list[Batch] = []
        try:
            for batch_states in split_batches(states):
                unused.append(Batch(self._owner, batch_states, current_until))
            self._batches, unused = unused, self._batches
        finally:
            for batch in unused:
                batch.close()

    def _add_change(self, key: bytes, item: Item | None) -> None:
        # An earlier proof may be from before `key` was added, and a later one includes `item`.
        self._returned_until = self._get_returned_until()
        self._pending[key] = item
        self._condition.notify_all()

    def _get_returned_until(self) -> float:
        """Return the time until which the changes that have been returned are current."""
        return min(self._get_current_until(), self._returned_until if self._pending else math.inf)

    def _get_current_until(self) -> float:
        return min((batch.current_until for batch in self._batches), default=math.inf)


def split_batches(states: dict[bytes, KeyState]) -> list[dict[bytes, KeyState]]:
    batches: list[dict[bytes, KeyState]] = []
    query_size = 0
    for key, state in states.items():
        size = KEY_QUERY_OVERHEAD + len(quote_plus(key))
        if not batches or len(batches[-1]) == MAX_BATCH_KEYS or query_size + size > MAX_BATCH_QUERY_SIZE:
            batches.append({})
            query_size = MAX_RESUME_SIZE
        batches[-1][key] = state
        query_size += size
    return batches
