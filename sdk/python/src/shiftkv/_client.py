"""Reads, writes and their outcomes."""

import base64
import json
import math
import os
import re
import ssl
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any
from urllib.parse import urlencode

from ._attempt import MAX_VALUE_SIZE, Reply, Request, parse_integer, parse_json_object
from ._binding import Binding
from ._encoding import Item, KeyType, check_version, encode_bytes, encode_key
from ._errors import ConflictError, ShiftKVError, WriteError, WriteFailedError, WriteUnknownError
from ._failover import Call, Result
from ._watch import Watch
from ._write_id import create_write_id, parse_write_id


class Client:
    """A client of one cluster. It keeps no connections, so threads and forked processes may share it.

    `endpoints` is the parsed output of `shiftkv endpoints export`, or a list of URLs. Only the cluster that the
    endpoint list, `cluster_id` or `token` names can answer, until a node names its successor. `endpoint_cache_file`
    remembers that move for the next start. Timeouts are in seconds, and cover a whole call.
    A key or a value of type `str` is encoded as UTF-8.
    """

    def __init__(
        self,
        endpoints: Mapping[str, Any] | Sequence[str],
        *,
        token: str | None = None,
        cluster_id: str | None = None,
        read_timeout: float = 5.0,
        write_timeout: float = 15.0,
        tls_context: ssl.SSLContext | None = None,
        allow_plaintext_tokens: bool = False,
        endpoint_cache_file: str | os.PathLike[str] | None = None,
    ) -> None:
        if token is not None and not re.fullmatch(r"[!-~]+", token):
            raise ValueError("token must be printable ASCII, with no space or line break")
        if not (0 < read_timeout < math.inf and 0 < write_timeout < math.inf):
            raise ValueError(
                f"read_timeout {read_timeout} and write_timeout {write_timeout} must be positive and finite"
            )
        self._binding = Binding(
            endpoints,
            cluster_id,
            token,
            tls_context=tls_context,
            allow_plaintext_tokens=allow_plaintext_tokens,
            cache_file=endpoint_cache_file,
        )
        self._token = token
        self._read_timeout = read_timeout
        self._write_timeout = write_timeout

    def get_cluster_id(self) -> str:
        """Return the ID of the cluster whose answers count, which changes with a move to a successor."""
        return self._binding.cluster.id

    def get(self, key: str | bytes) -> Item | None:
        """Return the latest value of `key`, or None if it is absent. Raise ShiftKVError if neither is known."""
        try:
            return self._run_call(Request("GET", format_key_target(key)), decode_item, self._read_timeout)
        except ShiftKVError as error:
            if error.code == "not-found":
                return None
            raise

    def watch(self, keys: Iterable[KeyType], *, known_versions: Mapping[KeyType, int] | None = None) -> Watch[KeyType]:
        """Follow `keys` until the watch is closed, with one connection for up to 32 of them.

        The updates up to the first current one have the state of every key, except those whose entry in
        `known_versions` is still current.
        """
        watch: Watch[KeyType] = Watch(self._binding)
        watch.set_keys(keys, known_versions=known_versions)
        return watch

    def put(
        self,
        key: str | bytes,
        value: str | bytes,
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        write_id: str | None = None,
    ) -> int:
        """Return the version once the write is saved. Otherwise raise WriteFailedError or WriteUnknownError.

        A false `if_version` or `if_absent` raises ConflictError. Calls with one `write_id` take effect at most once.
        """
        body = encode_bytes("value", value, 0, MAX_VALUE_SIZE)
        return self._write_key("PUT", key, body, format_condition(if_version, if_absent), write_id)

    def delete(
        self,
        key: str | bytes,
        *,
        if_version: int | None = None,
        write_id: str | None = None,
        allow_recreation: bool = False,
    ) -> int:
        """Delete `key`, which may be absent, with the outcomes of `put`.

        A key that a create-only token covers needs `allow_recreation`, because that token can then create it again.
        """
        headers = format_condition(if_version, False)
        if allow_recreation:
            headers["Shiftkv-Allow-Recreation"] = "true"
        return self._write_key("DELETE", key, None, headers, write_id)

    def resolve(self, key: str | bytes, write_id: str) -> int:
        """Return or raise the outcome of an earlier write, as `put` does. A write that is still in progress fails."""
        write_id = parse_write_id(write_id)
        body = json.dumps({"key_base64": base64.b64encode(encode_key(key)).decode(), "write_id": write_id}).encode()
        headers = {**self._format_authorization(), "Content-Type": "application/json"}
        return self._wait_for_outcome(Request("POST", "/v1/resolve", headers, body), write_id)

    def _write_key(
        self, method: str, key: str | bytes, body: bytes | None, write_headers: dict[str, str], caller_id: str | None
    ) -> int:
        write_id = create_write_id() if caller_id is None else parse_write_id(caller_id)
        headers = {**self._format_authorization(), **write_headers, "Idempotency-Key": write_id}
        # If a proxy removed the ID from the headers and lost the response, `resolve` would call a saved write failed.
        target = "/v1/kv?" + urlencode({"write_id": write_id, "key": encode_key(key)})
        return self._wait_for_outcome(Request(method, target, headers, body), write_id, caller_id is not None)

    def _wait_for_outcome(self, request: Request, write_id: str, is_caller_id: bool = True) -> int:
        def decode_reply(reply: Reply) -> int | None:
            try:
                return decode_outcome(reply, write_id)
            except ConflictError:
                # An earlier process may have sent a caller's ID to a predecessor, and a 421 describes only a proxy's
                # last transmission.
                may_be_sent = is_caller_id or self._binding.list_clusters_left_since(write_id)
                if may_be_sent and parse_json_object(reply.body).get("may_predecessor_save"):
                    raise create_moved_write_error(write_id) from None
                raise

        try:
            return self._run_call(request, decode_reply, self._write_timeout)
        except WriteError as error:
            is_unsaved = isinstance(error, WriteFailedError) or error.code == "write-id-expired"
            if is_unsaved and self._binding.may_predecessor_have_write(write_id):
                raise create_moved_write_error(write_id) from None
            raise
        except ShiftKVError as error:
            # A refusal proves no failure, because another attempt or a proxy's copy of this one may be saved.
            raise WriteUnknownError(error.code, error.message, write_id) from None

    def _run_call(
        self, request: Request, decode_reply: Callable[[Reply], Result | None], timeout_seconds: float
    ) -> Result:
        return Call(self._binding, request).wait_for_result(decode_reply, timeout_seconds)

    def _format_authorization(self) -> dict[str, str]:
        if self._token is None:
            raise ValueError("a write needs a client that was created with a token")
        return {"Authorization": f"Bearer {self._token}"}


def create_moved_write_error(write_id: str) -> WriteUnknownError:
    message = "the client has moved to a successor cluster, and the write may be saved only in the predecessor"
    return WriteUnknownError("cluster-changed", message, write_id)


def decode_item(reply: Reply) -> Item | None:
    version = parse_integer(reply.etag.removeprefix("W/").strip('"'))
    return Item(reply.body, version) if reply.status == 200 and version else None


def decode_outcome(reply: Reply, write_id: str) -> int | None:
    """Return the version if the write is saved, or None if `reply` has no final outcome. Raise any other outcome."""
    fields = parse_json_object(reply.body)
    outcome = fields.get("outcome")
    if outcome and fields.get("write_id") != write_id:
        message = "a proxy has changed the parameter write_id, so the write cannot be resolved: read the key"
        raise WriteUnknownError("unexpected-response", message, write_id)
    if outcome == "saved":
        return parse_integer(str(fields.get("version"))) or None
    if outcome == "expired":
        reason = reply.error.message if reply.error else "the shard no longer has the result"
        raise WriteUnknownError("write-id-expired", f"{reason}; read the key for this write's outcome", write_id)
    error = reply.error or ShiftKVError("write-cancelled", "the write ID was resolved as failed")
    if outcome != "failed" or error.code == "write-id-reused":
        return None
    if fields.get("is_conflict") or error.code == "precondition-failed":
        raise ConflictError("precondition-failed", "the condition of the write was false", write_id)
    raise WriteFailedError(error.code, error.message, write_id)


def format_condition(if_version: int | None, if_absent: bool) -> dict[str, str]:
    if if_version is None:
        return {"If-None-Match": "*"} if if_absent else {}
    if if_absent:
        raise ValueError("if_version and if_absent exclude each other")
    check_version("if_version", if_version)
    return {"If-Match": f'"{if_version}"'}


def format_key_target(key: str | bytes) -> str:
    return "/v1/kv?" + urlencode({"key": encode_key(key)})
