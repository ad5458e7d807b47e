"""One HTTP exchange with one node, and the checks that bind its response to the request."""

import contextlib
import http.client
import json
import math
import secrets
import socket
import ssl
import threading
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

from ._cluster import Endpoint
from ._errors import ShiftKVError
from ._transfer import LARGE_BODY_SIZE, PIECE_SIZE, TRACKED_DOWNLOAD_SIZE, Transfer

MAX_VALUE_SIZE = 1 << 20
PROBLEM_TYPE_PREFIX = "urn:shiftkv:problem:"
# Frees a silent node for another attempt, which a small cluster needs after lost replies.
SOCKET_TIMEOUT_SECONDS = 5.0
# The response to an upload has the further time in which buffers pass the body on at this rate.
MIN_UPLOAD_BYTES_PER_SECOND = 1 << 12
MAX_RETRY_AFTER_SECONDS = 10
NETWORK_ERRORS = (OSError, ValueError, http.client.HTTPException)


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    headers: Mapping[str, str] = field(default_factory=dict, repr=False)
    body: bytes | None = None


@dataclass(frozen=True)
class Reply:
    """`status` is 0, and `error` is set, unless a node of the cluster has completely answered this request."""

    status: int = 0
    body: bytes = b""
    etag: str = ""
    error: ShiftKVError | None = None
    retry_after_seconds: int = 0
    is_cluster_overloaded: bool = False
    # The cluster of a node that has answered this request with 421.
    misdirected_cluster_id: str = ""

    def get_rejection(self) -> ShiftKVError | None:
        """Return `error` if every other node would respond with it too."""
        is_final_status = 400 <= self.status < 500 and self.status not in (408, 421, 429)
        if self.error and is_final_status and self.error.code not in ("size-mismatch", "unknown-path"):
            return self.error
        return None


class Attempt:
    """`fetch_reply` runs in its own thread, and another thread may call `cancel`."""

    def __init__(
        self, endpoint: Endpoint, cluster_id: str, tls_context: ssl.SSLContext | None, deadline: float = math.inf
    ) -> None:
        self.transfer: Transfer | None = None
        self.is_downloading = False
        # Selects one address of the endpoint's name. With 0, all are tried in turn, each until the socket's timeout.
        self.address_index = 0
        self.started_at = time.monotonic()
        self.endpoint = endpoint
        self.cluster_id = cluster_id
        self._tls_context = tls_context
        self._call_deadline = deadline
        self._request_id = secrets.token_hex(8)
        # Keeps `cancel` from using a descriptor that has been closed and reused.
        self._lock = threading.Lock()
        self._cancellation_socket: socket.socket | None = None
        self._is_cancelled = False

    def fetch_reply(self, request: Request) -> Reply:
        try:
            with contextlib.closing(self._create_connection()) as connection:
                self._open_connection(connection)
                self._enable_cancellation(connection.sock)
                return self._exchange_messages(connection, request)
        except NETWORK_ERRORS as error:
            return Reply(error=self._describe_network_error(error))
        finally:
            self.cancel()

    def cancel(self) -> None:
        """End the exchange. An attempt that is still connecting sends nothing, and ends by its timeout."""
        with self._lock:
            self._is_cancelled = True
            if self._cancellation_socket:
                with self._cancellation_socket, contextlib.suppress(OSError):
                    self._cancellation_socket.shutdown(socket.SHUT_RDWR)
                self._cancellation_socket = None

    def is_overdue(self, now: float) -> bool:
        """Report whether the attempt has made no visible progress for SOCKET_TIMEOUT_SECONDS."""
        return now - (self.transfer.progressed_at if self.transfer else self.started_at) > SOCKET_TIMEOUT_SECONDS

    def _describe_network_error(self, error: Exception) -> ShiftKVError:
        return ShiftKVError("network-error", f"{self.endpoint.host}:{self.endpoint.port}: {error!r}")

    def _create_connection(self) -> http.client.HTTPConnection:
        host, port, timeout = self.endpoint.host, self.endpoint.port, self._limit_timeout(SOCKET_TIMEOUT_SECONDS)
        if self.endpoint.is_tls:
            return http.client.HTTPSConnection(host, port, timeout=timeout, context=self._tls_context)
        return http.client.HTTPConnection(host, port, timeout=timeout)

    def _open_connection(self, connection: http.client.HTTPConnection) -> None:
        if self.address_index == 0:
            connection.connect()
            return
        entries = socket.getaddrinfo(connection.host, connection.port, type=socket.SOCK_STREAM)
        address = str(entries[self.address_index % len(entries)][4][0])
        connection.sock = socket.create_connection((address, connection.port), connection.timeout)
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.endpoint.is_tls:
            tls_context = self._tls_context or ssl.create_default_context()
            connection.sock = tls_context.wrap_socket(connection.sock, server_hostname=connection.host)

    def _limit_timeout(self, seconds: float) -> float:
        """A timeout of 0 would make the socket non-blocking."""
        return max(min(seconds, self._call_deadline - time.monotonic()), 0.001)

    def _enable_cancellation(self, connected_socket: socket.socket) -> None:
        with self._lock:
            if self._is_cancelled:
                raise ConnectionAbortedError("the call has ended")
            # A plain duplicate, because SSLSocket.shutdown would let a concurrent send continue without TLS.
            self._cancellation_socket = socket.fromfd(
                connected_socket.fileno(), connected_socket.family, socket.SOCK_STREAM
            )

    def _send_request(self, connection: http.client.HTTPConnection, request: Request) -> None:
        # A node then refuses a write from which a proxy has removed the precondition.
        if "If-Match" in request.headers or "If-None-Match" in request.headers:
            self._request_id = "conditional-" + self._request_id
        headers = {**request.headers, "Shiftkv-Cluster-Id": self.cluster_id, "Shiftkv-Request-Id": self._request_id}
        body: bytes | Iterator[bytes] | None = request.body
        if request.body is not None:
            headers["Shiftkv-Size"] = headers["Content-Length"] = str(len(request.body))
            upload_seconds = len(request.body) / MIN_UPLOAD_BYTES_PER_SECOND
            connection.sock.settimeout(self._limit_timeout(SOCKET_TIMEOUT_SECONDS + upload_seconds))
            if len(request.body) > LARGE_BODY_SIZE:
                body = self._generate_pieces(connection.sock, request.body)
        # A node may refuse a request and close the connection before it has read the body.
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):
            connection.request(request.method, self.endpoint.base_path + request.target, body, headers)

    def _generate_pieces(self, connected_socket: socket.socket, body: bytes) -> Iterator[bytes]:
        # Otherwise the kernel would accept the whole body at once, and hide its progress.
        with contextlib.suppress(AttributeError, OSError):
            connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, PIECE_SIZE)
        transfer = self.transfer = Transfer(len(body), is_upload=True)
        for offset in range(0, len(body), PIECE_SIZE):
            yield body[offset : offset + PIECE_SIZE]
            transfer.record_piece(PIECE_SIZE)

    def _exchange_messages(self, connection: http.client.HTTPConnection, request: Request) -> Reply:
        self._send_request(connection, request)
        with connection.getresponse() as response:
            self.is_downloading = response.status == 200
            transfer = Transfer(parse_integer(response.headers.get("Shiftkv-Size", "")), is_upload=False)
            if transfer.size > TRACKED_DOWNLOAD_SIZE:
                self.transfer = transfer
            body = bytearray()
            while len(body) <= MAX_VALUE_SIZE and (piece := response.read1(PIECE_SIZE)):
                body += piece
                transfer.record_piece(len(piece))
            return self._decode_response(response.status, response.headers, bytes(body))

    def _decode_response(self, status: int, headers: http.client.HTTPMessage, body: bytes) -> Reply:
        # A node that refuses a request unread sends no IDs, but its Retry-After still applies.
        retry_after_seconds = min(parse_integer(headers.get("Retry-After", "")), MAX_RETRY_AFTER_SECONDS)
        is_other_cluster = headers.get("Shiftkv-Cluster-Id", self.cluster_id) != self.cluster_id
        is_cluster_overloaded = headers.get("Shiftkv-Overload") == "cluster" and not is_other_cluster
        is_misdirected = status == 421 and headers.get("Shiftkv-Request-Id") == self._request_id
        misdirected_id = headers.get("Shiftkv-Cluster-Id", "") if is_misdirected else ""
        try:
            self._check_binding(status, headers, {"Shiftkv-Size": str(len(body))})
            error = decode_problem(status, headers.get("Shiftkv-Problem", ""), body) if status != 200 else None
        except ShiftKVError as unexpected_response:
            return Reply(0, b"", "", unexpected_response, retry_after_seconds, is_cluster_overloaded, misdirected_id)
        return Reply(
            status, body, headers.get("ETag", ""), error, retry_after_seconds, is_cluster_overloaded, misdirected_id
        )

    def _check_binding(self, status: int, headers: http.client.HTTPMessage, further_headers: Mapping[str, str]) -> None:
        expected_headers = {
            "Shiftkv-Cluster-Id": self.cluster_id,
            "Shiftkv-Request-Id": self._request_id,
            **further_headers,
        }
        for name, expected in expected_headers.items():
            if headers.get(name) != expected:
                message = (
                    f"the response with HTTP status {status} has {name} {headers.get(name)!r}, expected {expected!r}"
                )
                raise ShiftKVError("unexpected-response", message)


def decode_problem(status: int, problem_type: str, body: bytes) -> ShiftKVError:
    """Return the error that a node has sent, or raise one if the response is not a problem of the API."""
    if not problem_type.startswith(PROBLEM_TYPE_PREFIX):
        raise ShiftKVError("unexpected-response", f"the response with HTTP status {status} has no Shiftkv-Problem")
    fields = parse_json_object(body)
    text = ": ".join(str(fields[name]) for name in ("title", "detail") if name in fields)
    return ShiftKVError(problem_type.removeprefix(PROBLEM_TYPE_PREFIX), f"HTTP {status}: {text!r}")


def parse_integer(text: str) -> int:
    """Return 0 unless `text` is a decimal integer of at most 20 digits."""
    return int(text) if text.isascii() and text.isdigit() and len(text) <= 20 else 0


def parse_json_object(body: bytes) -> dict[str, Any]:
    """Return an empty dictionary unless `body` is a JSON object."""
    try:
        document = json.loads(body)
    except ValueError:
        return {}
    return document if isinstance(document, dict) else {}
