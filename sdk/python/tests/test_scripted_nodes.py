"""Moves, large transfers and the thread limit, with scripted nodes."""

import itertools
import json
import queue
import socket
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

from faulty_proxy import Exchange, Response, start_proxy
from shiftkv import Client, ShiftKVError
from shiftkv._attempt import Attempt, Request
from shiftkv._failover import Call
from shiftkv._transfer import Transfer

OLD_ID, NEW_ID = "a" * 32, "b" * 32
# Port 1 refuses connections.
SUCCESSOR_LIST = {"format": 1, "cluster_id": NEW_ID, "predecessors": [OLD_ID], "urls": ["http://127.0.0.1:1/{1..900}"]}
TIMEOUT_SECONDS = 30
LARGE_SIZE = 1 << 20

Node = Callable[[Exchange], Response]


def create_node(cluster_id: str, endpoint_list: dict[str, Any]) -> Node:
    """The node's value is its cluster ID. A retired one has the list of another cluster."""

    def handle_exchange(exchange: Exchange) -> Response:
        headers = {"Shiftkv-Cluster-Id": cluster_id, "Shiftkv-Request-Id": exchange.headers["Shiftkv-Request-Id"]}
        is_list = exchange.target.startswith("/v1/endpoints")
        if exchange.headers["Shiftkv-Cluster-Id"] != cluster_id or (
            endpoint_list["cluster_id"] != cluster_id and not is_list
        ):
            return Response(
                421, headers | {"Shiftkv-Size": "0", "Shiftkv-Problem": "urn:shiftkv:problem:wrong-cluster"}
            )
        outcome = {"outcome": "saved", "version": "7", "write_id": exchange.headers.get("Idempotency-Key")}
        body = json.dumps(endpoint_list) if is_list else json.dumps(outcome) if exchange.body else cluster_id
        return Response(200, headers | {"ETag": '"7"', "Shiftkv-Size": str(len(body))}, body.encode())

    return handle_exchange


PREDECESSOR = create_node(OLD_ID, {"format": 1, "cluster_id": OLD_ID, "urls": ["http://127.0.0.1:1"]})
RETIRED, SUCCESSOR = create_node(OLD_ID, SUCCESSOR_LIST), create_node(NEW_ID, SUCCESSOR_LIST)


def create_client(urls: list[str], **options: Any) -> Client:
    return Client(urls, cluster_id=OLD_ID, token="secret", read_timeout=TIMEOUT_SECONDS, **options)


class ScriptedNodeTest(unittest.TestCase):
    def start_node(self, node: Node) -> str:
        return self.enterContext(start_proxy("", node))

    def move_client(self, client: Client, index: int = 0) -> None:
        """Send one read to the endpoint at `index`, which returns after the lookup."""
        binding = client._binding
        binding.fetch_reply(Attempt(binding.cluster.endpoints[index], OLD_ID, None), Request("GET", "/v1/kv?key=a"))

    def test_error_of_an_expired_id_has_the_detail(self) -> None:
        def expire_write(exchange: Exchange) -> Response:
            problem_type = "urn:shiftkv:problem:write-id-expired"
            fields = {"type": problem_type, "outcome": "expired", "detail": "before 2027-01-10T12:05:00Z"}
            body = json.dumps(fields | {"write_id": exchange.headers.get("Idempotency-Key")}).encode()
            headers = PREDECESSOR(exchange).headers | {"Shiftkv-Problem": problem_type, "Shiftkv-Size": str(len(body))}
            return Response(410, headers, body)

        with self.assertRaisesRegex(ShiftKVError, "2027-01-10T12:05:00Z"):
            create_client([self.start_node(expire_write)]).put("a", b"value")

    def test_plain_url_outlasts_a_move_and_a_restart(self) -> None:
        for self.target in (SUCCESSOR, RETIRED):
            urls = [self.start_node(lambda exchange: self.target(exchange))]
            cache_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "cache"
            client = create_client(urls, endpoint_cache_file=cache_file)
            self.move_client(client)
            self.assertEqual(len(client._binding.cluster.endpoints), 901 if self.target is RETIRED else 1)
            self.target = SUCCESSOR
            for reader in (create_client(urls, endpoint_cache_file=cache_file), client):
                self.assertEqual((reader.get_cluster_id(), reader.get("key").value.decode()), (NEW_ID, NEW_ID))
                self.assertEqual(len(reader._binding.cluster.endpoints), 1)

    def test_retired_plain_urls_delay_no_call(self) -> None:
        self.enterContext(mock.patch("shiftkv._binding.PROBE_INTERVAL_SECONDS", 10 * TIMEOUT_SECONDS))
        endpoint_list = {**SUCCESSOR_LIST, "urls": [self.start_node(SUCCESSOR)]}
        retired_url = self.start_node(create_node(OLD_ID, endpoint_list))
        client = create_client([retired_url])
        self.move_client(client)
        # A call that waits for an interval times out.
        self.enterContext(mock.patch("shiftkv._failover.FAST_INTERVAL_SECONDS", 2 * TIMEOUT_SECONDS))
        self.assertEqual({client.get("key").value.decode() for _ in range(20)}, {NEW_ID})

    def test_one_address_moves_a_client_only_if_no_two_others_contradict_it(self) -> None:
        self.enterContext(mock.patch("shiftkv._list_confirmation.FETCH_TIMEOUT_SECONDS", TIMEOUT_SECONDS))
        claimant = self.start_node(SUCCESSOR)
        for others, expected_id in (
            ([self.start_node(PREDECESSOR) for _ in range(2)], OLD_ID),
            (["http://127.0.0.1:1/a", "http://127.0.0.1:1/b"], NEW_ID),
        ):
            client = create_client([claimant, *others])
            self.move_client(client)
            self.assertEqual(client.get_cluster_id(), expected_id)

    def test_write_needs_no_thread(self) -> None:
        client = create_client([self.start_node(PREDECESSOR)], write_timeout=TIMEOUT_SECONDS)
        with mock.patch("shiftkv._failover.threading") as limited:
            limited.Thread().start.side_effect = RuntimeError("can't start new thread")
            self.assertEqual(client.put("key", "value"), 7)

    def test_watch_outlasts_the_thread_limit(self) -> None:
        requested, start_thread = threading.Event(), threading.Thread.start
        client = create_client([self.start_node(lambda _: requested.set())])
        # These are the batch of the first keys, that of the second, and its first stream.
        failures = [True, False, True]

        def start_unless_limited(thread: threading.Thread) -> None:
            if failures and failures.pop(0):
                raise RuntimeError("can't start new thread")
            start_thread(thread)

        with mock.patch.object(threading.Thread, "start", start_unless_limited), client.watch([]) as watch:
            self.assertRaises(RuntimeError, watch.set_keys, ["a"])
            watch.set_keys(["a"])
            self.assertTrue(requested.wait(TIMEOUT_SECONDS))

    def test_response_to_a_large_upload_may_outlast_the_socket_timeout(self) -> None:
        bodies = []

        def respond_slowly(exchange: Exchange) -> Response:
            bodies.append(exchange.body)
            time.sleep(1.2)
            return PREDECESSOR(exchange)

        self.enterContext(mock.patch("shiftkv._attempt.SOCKET_TIMEOUT_SECONDS", 1))
        client = create_client([self.start_node(respond_slowly)], write_timeout=TIMEOUT_SECONDS)
        self.assertEqual(client.put("key", bytes(LARGE_SIZE)), 7)
        self.assertEqual(bodies[-1], bytes(LARGE_SIZE))

    def test_only_url_gets_another_attempt_while_an_overdue_upload_continues(self) -> None:
        self.enterContext(mock.patch("shiftkv._attempt.SOCKET_TIMEOUT_SECONDS", 0.5))
        self.enterContext(mock.patch("shiftkv._failover.ASSUMED_UPLOAD_BYTES_PER_SECOND", 1 << 30))
        for size, answered_index in ((LARGE_SIZE, 1), (64_000, 0)):
            with self.subTest(size=size):
                self.check_overdue_upload(size, answered_index)

    def check_overdue_upload(self, size: int, answered_index: int) -> None:
        """Only the attempt at `answered_index` gets a response, once the second attempt has arrived."""
        indexes, repeated, finished = itertools.count(), threading.Event(), threading.Event()
        self.addCleanup(finished.set)

        def respond_once(exchange: Exchange) -> Response | None:
            if (index := next(indexes)) == 1:
                repeated.set()
            (repeated if index == answered_index else finished).wait(TIMEOUT_SECONDS)
            return PREDECESSOR(exchange) if index == answered_index else None

        client = create_client([self.start_node(respond_once)], write_timeout=15)
        self.assertEqual(client.put("key", bytes(size)), 7)

    def test_read_tries_the_second_address_of_a_name_whose_first_is_silent(self) -> None:
        port = int(self.start_node(PREDECESSOR).rpartition(":")[2])
        self.enterContext(socket.create_server(("127.0.0.2", port)))
        resolve = socket.getaddrinfo

        def resolve_name(host: str, *arguments: Any, **options: Any) -> list[Any]:
            hosts = ["127.0.0.2", "127.0.0.1"] if host == "localhost" else [host]
            return [entry for address in hosts for entry in resolve(address, *arguments, **options)]

        self.enterContext(mock.patch("socket.getaddrinfo", resolve_name))
        self.assertEqual(create_client([f"http://localhost:{port}"]).get("key").version, 7)

    def test_progress_of_a_medium_download_is_tracked(self) -> None:
        url = self.start_node(lambda _: Response(200, {"Shiftkv-Size": "64000"}, bytes(64_000)))
        attempt = Attempt(create_client([url])._binding.cluster.endpoints[0], OLD_ID, None)
        attempt.fetch_reply(Request("GET", "/"))
        self.assertEqual(attempt.transfer.transferred_size, 64_000)


class TransferScheduleTest(unittest.TestCase):
    def run_read(self, get_rate: Callable[[int, int], float], size: int = LARGE_SIZE) -> tuple[int, bool]:
        """Return the number of attempts of a read in virtual time, and whether a download has ended.

        `get_rate` takes the index of a download and the number of running ones, and returns bytes a second.
        """
        attempts, clock = [], mock.Mock(return_value=0.0)

        def advance_time(timeout: float) -> None:
            clock.return_value += timeout + 1e-6
            running = [attempt for attempt in attempts if not attempt._is_cancelled]
            for attempt in running:
                attempt.transfer.record_piece(int(get_rate(attempts.index(attempt), len(running)) * timeout))
                if attempt.transfer.is_complete():
                    raise EOFError
            raise queue.Empty

        def start_download() -> None:
            attempts.append(list(call._pending_attempts.values())[-1])
            attempts[-1].transfer = Transfer(size, is_upload=False)

        call = Call(create_client([f"http://127.0.0.1:1/{index}" for index in range(9)])._binding, Request("GET", "/"))
        call._replies = mock.Mock(get=advance_time)
        with (
            mock.patch("time.monotonic", clock),
            mock.patch.object(threading.Thread, "start", lambda _: start_download()),
            self.assertRaises((EOFError, ShiftKVError)) as raised,
        ):
            call.wait_for_result(lambda _: None, 5)
        return len(attempts), isinstance(raised.exception, EOFError)

    def test_download_on_a_slow_link_gets_only_two_comparisons(self) -> None:
        self.assertEqual(self.run_read(lambda _, running_count: 300_000 / running_count), (3, True))

    @unittest.expectedFailure
    def test_comparisons_keep_a_slow_download_within_its_timeout(self) -> None:
        """A known bug: journal/bug-python-waits-for-one-transfer.md. The value alone needs 4.6 s of the 5 s."""
        self.assertTrue(self.run_read(lambda _, running_count: 43_500 / running_count, size=200_000)[1])

    def test_download_that_is_about_to_end_gets_no_hedge(self) -> None:
        self.assertEqual(self.run_read(lambda *_: 1_200_000), (1, True))

    def test_read_ends_in_two_seconds_although_slow_nodes_would_meet_its_timeout(self) -> None:
        for slow_count in (1, 2):
            rates = [56_000] * slow_count + [10_000_000] * 9
            sample_times = []

            def get_rate(index: int, _: int, rates: list[int] = rates, times: list[float] = sample_times) -> float:
                times.append(time.monotonic())
                return rates[index]

            self.assertEqual(self.run_read(get_rate, size=200_000), (slow_count + 1, True))
            self.assertLess(sample_times[-1], 2)

    def test_download_from_a_slow_node_gets_a_hedge(self) -> None:
        self.assertEqual(self.run_read(lambda index, _: 2_000_000 if index else 50_000), (2, True))
        # The first hedge would also need over 2 s, so the second comparison follows.
        self.assertEqual(self.run_read(lambda index, _: 400_000 if index else 50_000), (3, True))
