"""Endpoint lists from nodes of any cluster. This mirrors client/list_confirmation.go of the Go client."""

import contextlib
import json
import queue
import random
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

from ._attempt import Attempt, Request, parse_json_object
from ._cluster import Endpoint

CONFIRMATION_COUNT = 2
MAX_SAMPLE_SIZE = 9
FETCH_TIMEOUT_SECONDS = 2.0


def is_successor(document: dict[str, Any], cluster_id: str) -> bool:
    return isinstance(predecessors := document.get("predecessors"), list) and cluster_id in predecessors


def fetch_list(endpoint: Endpoint, cluster_id: str, tls_context: ssl.SSLContext | None) -> tuple[dict[str, Any], str]:
    """Return the list and the cluster ID of a node. The list is empty unless it is of `cluster_id` or a successor."""
    request, deadline = Request("GET", "/v1/endpoints?format=compact"), time.monotonic() + FETCH_TIMEOUT_SECONDS
    reply = Attempt(endpoint, cluster_id, tls_context, deadline).fetch_reply(request)
    if reply.misdirected_cluster_id in ("", cluster_id):
        return (parse_json_object(reply.body), cluster_id) if reply.status == 200 else ({}, "")
    node_cluster_id = reply.misdirected_cluster_id
    document = parse_json_object(Attempt(endpoint, node_cluster_id, tls_context, deadline).fetch_reply(request).body)
    return document if is_successor(document, cluster_id) else {}, node_cluster_id


def confirm_list(
    claimed: dict[str, Any], endpoints: Sequence[Endpoint], fetch_document: Callable[[Endpoint], dict[str, Any]]
) -> dict[str, Any]:
    """Return the first list that two of `endpoints` report, because one address may have a new owner.

    Without such a list, return `claimed`: after a disaster, only one endpoint may lead to the successor.
    """
    if len(endpoints) <= CONFIRMATION_COUNT:
        return claimed
    documents: queue.SimpleQueue[dict[str, Any]] = queue.SimpleQueue()
    sample = random.sample(endpoints, min(len(endpoints), MAX_SAMPLE_SIZE))

    def ask_endpoint(endpoint: Endpoint) -> None:
        documents.put(fetch_document(endpoint))

    for endpoint in sample:
        try:
            threading.Thread(target=ask_endpoint, args=(endpoint,), daemon=True).start()
        except RuntimeError:
            # The process is at its thread limit, so a later lookup has to confirm the list.
            return {}
    contents, deadline = list[str](), time.monotonic() + FETCH_TIMEOUT_SECONDS
    with contextlib.suppress(queue.Empty):
        for _ in sample:
            document = documents.get(timeout=max(deadline - time.monotonic(), 0))
            contents.append(json.dumps(document))
            if document and contents.count(contents[-1]) == CONFIRMATION_COUNT:
                return document
    return claimed
