"""The cluster whose answers count, which changes only to a successor."""

import contextlib
import json
import math
import os
import ssl
import tempfile
import threading
import time
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ._attempt import Attempt, Reply, Request, parse_json_object
from ._cluster import Endpoint, list_predecessors, parse_endpoints, select_cluster_id
from ._errors import ShiftKVError
from ._list_confirmation import CONFIRMATION_COUNT, confirm_list, fetch_list, is_successor

# Follows a lookup that has found no successor.
LOOKUP_INTERVAL_SECONDS = 1.0
# The minimum interval between two calls that test whether the plain URLs lead to the successor.
PROBE_INTERVAL_SECONDS = 1.0


@dataclass(frozen=True)
class Cluster:
    id: str
    endpoints: Sequence[Endpoint]
    predecessors: frozenset[str]
    tls_context: ssl.SSLContext | None
    # Is empty unless `endpoints` has both the client's plain URLs and others, which may all be unreachable.
    fixed_endpoints: Sequence[Endpoint] = ()


class Binding:
    """Any thread may read `cluster`. Nothing here waits for a lock, which a forked process could inherit held."""

    def __init__(
        self,
        source: Mapping[str, Any] | Sequence[str],
        cluster_id: str | None,
        token: str | None,
        *,
        tls_context: ssl.SSLContext | None,
        allow_plaintext_tokens: bool,
        cache_file: str | os.PathLike[str] | None,
    ) -> None:
        self._requires_secure_transport = bool(token) and not allow_plaintext_tokens
        self._cache_file = Path(cache_file) if cache_file else None
        endpoints = self._parse_endpoints(source)
        # The client never loses plain URLs. It also uses those of a successor, until the plain ones lead there.
        self._fixed_urls = [] if isinstance(source, Mapping) else list(source)
        self._fixed_endpoints = endpoints if self._fixed_urls else []
        self.cluster = Cluster(
            select_cluster_id(source, cluster_id, token),
            endpoints,
            list_predecessors(source),
            select_tls_context(tls_context, endpoints),
        )
        # The Unix time in milliseconds at which the client left each earlier cluster.
        self._leave_times: dict[str, float] = {}
        # The clusters that may have received a write are `_written_ids`, and those of `_pending_writes`.
        self._written_ids: set[str] = set()
        self._pending_writes: set[Attempt] = set()
        # The cluster that was last seen at each endpoint.
        self._cluster_ids: dict[Endpoint, str] = {}
        self._next_lookup_time = self._next_probe_time = 0.0
        self._move_lock = threading.Lock()
        self._load_cache_file()

    def fetch_reply(self, attempt: Attempt, request: Request) -> Reply:
        """Run `attempt`, and follow a successor that its node names."""
        if is_write := request.method in ("PUT", "DELETE"):
            self._pending_writes.add(attempt)
        reply = attempt.fetch_reply(request)
        if is_write and not reply.misdirected_cluster_id:
            self._written_ids.add(attempt.cluster_id)
        self._pending_writes.discard(attempt)
        self.look_up_successor(attempt, reply)
        if reply.status == 200:
            self.record_answer(attempt)
        if attempt.cluster_id != self.cluster.id:
            return Reply(error=create_moved_error())
        return reply

    def may_predecessor_have_write(self, write_id: str) -> bool:
        """Report whether the client has sent writes to a cluster that it did not leave before the time of the ID."""
        written_ids = {attempt.cluster_id for attempt in self._pending_writes.copy()} | self._written_ids.copy()
        return not written_ids.isdisjoint(self.list_clusters_left_since(write_id))

    def list_clusters_left_since(self, write_id: str) -> list[str]:
        """Return the clusters that the client did not leave before the time of the ID."""
        id_time = uuid.UUID(write_id).int >> 80
        return [cluster_id for cluster_id, leave_time in self._leave_times.copy().items() if id_time <= leave_time]

    def look_up_successor(self, attempt: Attempt, reply: Reply) -> None:
        """Ask the node of `attempt` for its endpoint list, if it has answered 421."""
        node_cluster_id, now = reply.misdirected_cluster_id, time.monotonic()
        if not node_cluster_id or attempt.cluster_id != self.cluster.id or now < self._next_lookup_time:
            return
        self._next_lookup_time = now + LOOKUP_INTERVAL_SECONDS
        cluster = self.cluster

        def fetch_document(endpoint: Endpoint, expected_id: str = cluster.id) -> dict[str, Any]:
            document, self._cluster_ids[endpoint] = fetch_list(endpoint, expected_id, cluster.tls_context)
            return document

        if is_successor(document := fetch_document(attempt.endpoint, node_cluster_id), cluster.id):
            document = confirm_list(document, cluster.endpoints, fetch_document)
        document = self._create_fixed_list(document.get("cluster_id"), document.get("predecessors")) or document
        # Another process may have saved a later successor's list, which this one must not replace.
        self._load_cache_file()
        if self._adopt_successor(document):
            self._next_lookup_time = 0.0
            self._save_cache_file(document)

    def claim_probe(self, now: float) -> bool:
        """Report whether a call should start with a plain URL, which may still lead to the predecessor."""
        if not self.cluster.fixed_endpoints or now < self._next_probe_time:
            return False
        self._next_probe_time = now + PROBE_INTERVAL_SECONDS
        return True

    def record_answer(self, attempt: Attempt) -> None:
        """Stop using a successor's own URLs if the plain ones now lead there."""
        if attempt.endpoint not in self.cluster.fixed_endpoints or not self._move_lock.acquire(blocking=False):
            return
        try:
            cluster, self._cluster_ids[attempt.endpoint] = self.cluster, attempt.cluster_id
            if document := self._create_fixed_list(cluster.id, sorted(cluster.predecessors)):
                self.cluster = Cluster(cluster.id, self._fixed_endpoints, cluster.predecessors, cluster.tls_context)
        finally:
            self._move_lock.release()
        # Another process may have saved a later successor's list.
        self._load_cache_file()
        if document and self.cluster.id == cluster.id:
            self._save_cache_file(document)

    def _create_fixed_list(self, cluster_id: object, predecessors: object) -> dict[str, Any] | None:
        """Return a list with the plain URLs if they lead to `cluster_id`. One of many URLs decides nothing."""
        count = sum(self._cluster_ids.get(endpoint, "") == cluster_id for endpoint in self._fixed_endpoints)
        if count < (CONFIRMATION_COUNT if len(self._fixed_endpoints) > CONFIRMATION_COUNT else 1):
            return None
        return {"format": 1, "cluster_id": cluster_id, "predecessors": predecessors, "urls": self._fixed_urls}

    def _adopt_successor(self, document: dict[str, Any]) -> bool:
        """Return False unless `document` is the valid list of a successor."""
        if not self._move_lock.acquire(blocking=False):
            return False
        try:
            previous, predecessors = self.cluster, list_predecessors(document)
            successor_id = select_cluster_id(document, None, None)
            if previous.id not in predecessors or successor_id in previous.predecessors | {previous.id}:
                return False
            endpoints = list(dict.fromkeys(self._fixed_endpoints + self._parse_endpoints(document)))
            fixed_endpoints = self._fixed_endpoints if len(endpoints) > len(self._fixed_endpoints) else ()
            tls_context = select_tls_context(previous.tls_context, endpoints)
            self._leave_times[previous.id] = math.inf
            self.cluster = Cluster(
                successor_id, endpoints, previous.predecessors | predecessors, tls_context, fixed_endpoints
            )
            self._leave_times[previous.id] = time.time_ns() // 1_000_000
        except (TypeError, ValueError):
            return False
        finally:
            self._move_lock.release()
        return True

    def _parse_endpoints(self, source: Mapping[str, Any] | Sequence[str]) -> list[Endpoint]:
        endpoints = parse_endpoints(source)
        for endpoint in endpoints:
            if self._requires_secure_transport and not (endpoint.is_tls or endpoint.is_loopback()):
                raise ValueError(
                    f"refusing to send token to {endpoint.host} in plain text: use https or allow_plaintext_tokens"
                )
        return endpoints

    def _load_cache_file(self) -> None:
        """Ignore a file that is missing, damaged or an unrelated cluster's."""
        if self._cache_file:
            with contextlib.suppress(OSError):
                self._adopt_successor(parse_json_object(self._cache_file.read_bytes()))

    def _save_cache_file(self, document: dict[str, Any]) -> None:
        """A file that cannot be written must not fail the call."""
        if self._cache_file:
            with contextlib.suppress(OSError):
                with tempfile.NamedTemporaryFile("w", dir=self._cache_file.parent, delete=False) as file:
                    json.dump(document, file)
                    file.flush()
                    os.fchmod(file.fileno(), 0o644)
                    os.fsync(file.fileno())
                os.replace(file.name, self._cache_file)


def select_tls_context(tls_context: ssl.SSLContext | None, endpoints: Sequence[Endpoint]) -> ssl.SSLContext | None:
    if tls_context is None and any(endpoint.is_tls for endpoint in endpoints):
        return ssl.create_default_context()
    return tls_context


def create_moved_error() -> ShiftKVError:
    return ShiftKVError("cluster-changed", "the client has moved to a successor cluster")
