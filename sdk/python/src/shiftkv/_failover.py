"""The schedule of a call's attempts. Calls share no state, so a failure of one never delays another."""

import dataclasses
import itertools
import queue
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import TypeVar

from ._attempt import Attempt, Reply, Request
from ._binding import Binding, Cluster
from ._cluster import Endpoint
from ._errors import ShiftKVError
from ._transfer import LARGE_BODY_SIZE, MAX_STALL_SECONDS, Transfer

# A call reaches a dozen nodes within 2 s. Failures do not shorten an interval, so they cannot multiply the load.
FAST_ATTEMPT_COUNT = 12
FAST_INTERVAL_SECONDS = 0.15
# Applies after the fast attempts, and to large bodies, whose copies would compete for the caller's link.
SLOW_INTERVAL_SECONDS = 1.0
# A proxy's buffer hides the progress of an upload, so the next attempt allows for this rate.
ASSUMED_UPLOAD_BYTES_PER_SECOND = 1 << 18
# The duration after which the rates of two downloads are comparable.
COMPARISON_SECONDS = 0.3
# Only another download tells a slow node from a slow link. The second hedge covers a slow or blocked first one.
MAX_COMPARISON_COUNT = 2
COMPARISON_INTERVAL_SECONDS = 0.5
# The nth attempt at a single URL waits n times this for its response. The first response so ends the later attempts
# before they download anything, at any round trip.
SINGLE_URL_INTERVAL_SECONDS = 0.7

Result = TypeVar("Result")


class Call:
    """Sends one request to nodes in random order, with at most one attempt for each that is not overdue."""

    def __init__(self, binding: Binding, request: Request) -> None:
        self._binding = binding
        self._cluster: Cluster | None = None
        self._request = request
        self._idle_endpoints = deque[Endpoint]()
        self._pending_attempts: dict[Endpoint, Attempt] = {}
        self._overdue_attempts: set[Attempt] = set()
        self._replies: queue.SimpleQueue[tuple[Attempt, Reply]] = queue.SimpleQueue()
        self._retry_times: dict[Endpoint, float] = {}
        self._cluster_retry_time = 0.0
        self._attempt_count = self._comparison_count = 0
        self._probed_endpoint: Endpoint | None = None
        self._last_attempt_time = self._deadline = float("-inf")

    def wait_for_result(self, decode_reply: Callable[[Reply], Result | None], timeout_seconds: float) -> Result:
        """Return the first result that is not None. Raise ShiftKVError after a rejection or a timeout."""
        deadline = self._deadline = time.monotonic() + timeout_seconds
        last_error: ShiftKVError | None = None
        try:
            while (now := time.monotonic()) < deadline:
                self._cancel_slower_downloads(now)
                self._release_overdue_endpoints(now)
                self._review_single_url(now)
                if self._replies.empty() and now >= self._get_next_attempt_time(now):
                    self._start_attempt(now)
                wake_time = now + FAST_INTERVAL_SECONDS
                if (next_attempt_time := self._get_next_attempt_time(now)) > now:
                    wake_time = min(wake_time, next_attempt_time)
                try:
                    attempt, reply = self._replies.get(timeout=min(wake_time, deadline) - now)
                except queue.Empty:
                    continue
                if (result := decode_reply(reply)) is not None:
                    return result
                if rejection := reply.get_rejection():
                    raise rejection
                self._record_failure(attempt, reply)
                last_error = reply.error or ShiftKVError("unexpected-response", "the response has no valid result")
        finally:
            for attempt in self._list_attempts():
                attempt.cancel()
        message = f"no result from {self._attempt_count} attempts in {timeout_seconds:.3g} s"
        raise ShiftKVError("timeout", f"{message}; the last error was {last_error}" if last_error else message)

    def _list_attempts(self) -> list[Attempt]:
        return [*self._pending_attempts.values(), *self._overdue_attempts]

    def _list_downloads(self) -> list[Transfer]:
        transfers = (attempt.transfer for attempt in self._pending_attempts.values())
        return [transfer for transfer in transfers if transfer and not transfer.is_upload]

    def _get_next_attempt_time(self, now: float) -> float:
        """A transfer that will end in time postpones the next attempt, because the slow link may be the caller's."""
        if self._find_single_url_download():
            return self._deadline
        end_time = min((download.estimate_end(now) for download in self._list_downloads()), default=now)
        if self._comparison_count < MAX_COMPARISON_COUNT and end_time > now + COMPARISON_INTERVAL_SECONDS:
            return max(self._last_attempt_time + COMPARISON_INTERVAL_SECONDS, self._cluster_retry_time)
        transfers = [attempt.transfer for attempt in self._list_attempts() if attempt.transfer]
        is_large_upload = len(self._request.body or b"") > LARGE_BODY_SIZE
        is_slow = is_large_upload or transfers or self._attempt_count >= FAST_ATTEMPT_COUNT
        times = [self._last_attempt_time + (SLOW_INTERVAL_SECONDS if is_slow else FAST_INTERVAL_SECONDS)]
        for transfer in transfers:
            if transfer.is_upload and transfer.is_complete():
                times.append(transfer.progressed_at + len(transfers) * transfer.size / ASSUMED_UPLOAD_BYTES_PER_SECOND)
            elif transfer.estimate_end(now) < self._deadline:
                times.append(transfer.progressed_at + MAX_STALL_SECONDS)
        return max(*times, self._cluster_retry_time)

    def _cancel_slower_downloads(self, now: float) -> None:
        """Keep the download that will end first."""
        end_times = {
            attempt: transfer.estimate_end(now)
            for attempt in self._pending_attempts.values()
            if (transfer := attempt.transfer)
            and not transfer.is_upload
            and now - transfer.started_at > COMPARISON_SECONDS
        }
        for attempt, end_time in end_times.items():
            if end_time > min(end_times.values()):
                attempt.cancel()

    def _release_overdue_endpoints(self, now: float) -> None:
        """An overdue upload may be lost or still in buffers, so it continues while its URL gets another attempt."""
        for attempt in list(self._pending_attempts.values()):
            if self._request.body and attempt.is_overdue(now):
                self._overdue_attempts.add(attempt)
                self._release_endpoint(attempt.endpoint)

    def _is_read_of_single_url(self) -> bool:
        return self._request.method == "GET" and len(self._binding.cluster.endpoints) == 1

    def _find_single_url_download(self) -> Attempt | None:
        """Return the oldest attempt that is receiving a value, if the call reads through a single URL."""
        attempts = self._list_attempts() if self._is_read_of_single_url() else []
        downloads = (attempt for attempt in attempts if attempt.is_downloading)
        return min(downloads, key=lambda attempt: attempt.started_at, default=None)

    def _review_single_url(self, now: float) -> None:
        """Through a load balancer or a name with several addresses, each attempt may reach another node."""
        if downloading := self._find_single_url_download():
            for attempt in self._list_attempts():
                if attempt is not downloading:
                    attempt.cancel()
        elif self._is_read_of_single_url():
            for attempt in list(self._pending_attempts.values()):
                if now - attempt.started_at > SINGLE_URL_INTERVAL_SECONDS * len(self._list_attempts()):
                    self._overdue_attempts.add(attempt)
                    self._release_endpoint(attempt.endpoint)

    def _release_endpoint(self, endpoint: Endpoint) -> None:
        del self._pending_attempts[endpoint]
        if self._cluster and endpoint in self._cluster.endpoints:
            self._idle_endpoints.append(endpoint)

    def _start_attempt(self, now: float) -> None:
        """Do nothing if every node has a pending attempt or is within its Retry-After."""
        cluster = self._binding.cluster
        if cluster is not self._cluster:
            idle_endpoints = [endpoint for endpoint in cluster.endpoints if endpoint not in self._pending_attempts]
            self._cluster, self._idle_endpoints = cluster, deque(random.sample(idle_endpoints, len(idle_endpoints)))
        # The plain URLs were last seen at a predecessor, but the successor's own may be unreachable. So they alternate.
        is_small = len(self._request.body or b"") <= LARGE_BODY_SIZE
        is_probe = self._attempt_count == 0 and is_small and self._binding.claim_probe(now)
        prefers_fixed = (self._attempt_count % 2 == 1) != (is_probe or self._probed_endpoint is not None)
        preferred = (idle for idle in self._idle_endpoints if (idle in cluster.fixed_endpoints) == prefers_fixed)
        candidates = itertools.chain(preferred if cluster.fixed_endpoints else (), self._idle_endpoints)
        endpoint = next((idle for idle in candidates if self._retry_times.get(idle, now) <= now), None)
        if endpoint is None:
            return
        if is_probe:
            self._probed_endpoint = endpoint
        request = self._request
        if self._attempt_count > 0 and request.method == "GET":
            attempt_kind = "hedge" if self._list_attempts() else "retry"
            request = dataclasses.replace(request, headers={**request.headers, "Shiftkv-Attempt": attempt_kind})
        if self._list_downloads():
            self._comparison_count += 1
        self._idle_endpoints.remove(endpoint)
        attempt = self._pending_attempts[endpoint] = Attempt(endpoint, cluster.id, cluster.tls_context, self._deadline)
        attempt.address_index = self._attempt_count if self._is_read_of_single_url() else 0
        self._attempt_count += 1
        self._last_attempt_time = now

        def run_attempt() -> None:
            self._replies.put((attempt, self._binding.fetch_reply(attempt, request)))

        try:
            threading.Thread(target=run_attempt, daemon=True).start()
        except RuntimeError as error:
            # The process is at its thread limit, or is exiting. The call continues without hedges.
            if len(self._pending_attempts) == 1:
                run_attempt()
            else:
                self._replies.put((attempt, Reply(error=ShiftKVError("network-error", f"no thread: {error}"))))

    def _record_failure(self, attempt: Attempt, reply: Reply) -> None:
        endpoint = attempt.endpoint
        if attempt in self._overdue_attempts:
            self._overdue_attempts.remove(attempt)
        else:
            self._release_endpoint(endpoint)
        if self._attempt_count == 1 and endpoint == self._probed_endpoint:
            self._last_attempt_time = float("-inf")
        self._retry_times[endpoint] = time.monotonic() + reply.retry_after_seconds
        if reply.is_cluster_overloaded:
            self._cluster_retry_time = max(self._cluster_retry_time, self._retry_times[endpoint])
