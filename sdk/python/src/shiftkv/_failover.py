"""The schedule of a call's attempts. Calls share no state, so a failure of one never delays another."""

import dataclasses
import queue
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import TypeVar

from ._attempt import LARGE_BODY_SIZE, Attempt, Reply, Request
from ._binding import Binding, Cluster
from ._cluster import Endpoint
from ._errors import ShiftKVError

# A call reaches a dozen nodes within 2 s. Failures do not shorten an interval, so they cannot multiply the load.
FAST_ATTEMPT_COUNT = 12
FAST_INTERVAL_SECONDS = 0.15
# Applies after the fast attempts, and to large bodies, whose copies would compete for the caller's link.
SLOW_INTERVAL_SECONDS = 1.0

Result = TypeVar("Result")


class Call:
    """Sends one request to nodes in random order, with at most one pending attempt for each."""

    def __init__(self, binding: Binding, request: Request) -> None:
        self._binding = binding
        self._cluster: Cluster | None = None
        self._request = request
        self._idle_endpoints = deque[Endpoint]()
        self._pending_attempts: dict[Endpoint, Attempt] = {}
        self._replies: queue.SimpleQueue[tuple[Endpoint, Reply]] = queue.SimpleQueue()
        self._retry_times: dict[Endpoint, float] = {}
        self._cluster_retry_time = 0.0
        self._attempt_count = 0
        self._last_attempt_time = float("-inf")

    def wait_for_result(self, decode_reply: Callable[[Reply], Result | None], timeout_seconds: float) -> Result:
        """Return the first result that is not None. Raise ShiftKVError after a rejection or a timeout."""
        deadline = time.monotonic() + timeout_seconds
        last_error: ShiftKVError | None = None
        try:
            while (now := time.monotonic()) < deadline:
                if self._replies.empty() and now >= self._get_next_attempt_time():
                    self._start_attempt(now)
                next_attempt_time = self._get_next_attempt_time()
                wake_time = next_attempt_time if next_attempt_time > now else now + FAST_INTERVAL_SECONDS
                try:
                    endpoint, reply = self._replies.get(timeout=min(wake_time, deadline) - now)
                except queue.Empty:
                    continue
                if (result := decode_reply(reply)) is not None:
                    return result
                if rejection := reply.get_rejection():
                    raise rejection
                self._record_failure(endpoint, reply)
                last_error = reply.error or ShiftKVError("unexpected-response", "the response has no valid result")
        finally:
            for attempt in self._pending_attempts.values():
                attempt.cancel()
        message = f"no result from {self._attempt_count} attempts in {timeout_seconds:.3g} s"
        raise ShiftKVError("timeout", f"{message}; the last error was {last_error}" if last_error else message)

    def _get_next_attempt_time(self) -> float:
        is_large_upload = len(self._request.body or b"") > LARGE_BODY_SIZE
        is_large_download = any(attempt.is_receiving_large_body for attempt in self._pending_attempts.values())
        is_slow = is_large_upload or is_large_download or self._attempt_count >= FAST_ATTEMPT_COUNT
        interval = SLOW_INTERVAL_SECONDS if is_slow else FAST_INTERVAL_SECONDS
        return max(self._last_attempt_time + interval, self._cluster_retry_time)

    def _start_attempt(self, now: float) -> None:
        """Do nothing if every node has a pending attempt or is within its Retry-After."""
        cluster = self._binding.cluster
        if cluster is not self._cluster:
            idle_endpoints = [endpoint for endpoint in cluster.endpoints if endpoint not in self._pending_attempts]
            self._cluster, self._idle_endpoints = cluster, deque(random.sample(idle_endpoints, len(idle_endpoints)))
        endpoint = next((idle for idle in self._idle_endpoints if self._retry_times.get(idle, now) <= now), None)
        if endpoint is None:
            return
        request = self._request
        if self._attempt_count > 0 and request.method == "GET":
            attempt_kind = "hedge" if self._pending_attempts else "retry"
            request = dataclasses.replace(request, headers={**request.headers, "Shiftkv-Attempt": attempt_kind})
        self._idle_endpoints.remove(endpoint)
        attempt = self._pending_attempts[endpoint] = Attempt(endpoint, cluster.id, cluster.tls_context)
        self._attempt_count += 1
        self._last_attempt_time = now
        threading.Thread(
            target=lambda: self._replies.put((endpoint, self._binding.fetch_reply(attempt, request))), daemon=True
        ).start()

    def _record_failure(self, endpoint: Endpoint, reply: Reply) -> None:
        del self._pending_attempts[endpoint]
        if self._cluster and endpoint in self._cluster.endpoints:
            self._idle_endpoints.append(endpoint)
        self._retry_times[endpoint] = time.monotonic() + reply.retry_after_seconds
        if reply.is_cluster_overloaded:
            self._cluster_retry_time = max(self._cluster_retry_time, self._retry_times[endpoint])
