"""The client against real nodes, directly and through faulty proxies."""

import itertools
import json
import pickle
import ssl
import subprocess
import tempfile
import threading
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from dev_cluster import start_cluster, wait_until
from faulty_proxy import Exchange, Response, start_proxy
from shiftkv import Client, ConflictError, Item, ShiftKVError, WriteFailedError, WriteUnknownError, create_write_id
from shiftkv._cluster import expand_pattern


def setUpModule():
    global cluster
    cluster = unittest.enterModuleContext(start_cluster())


def drop_reply(exchange):
    exchange.forward_request()


class ClusterTestCase(unittest.TestCase):
    def setUp(self):
        self.client = Client(cluster.urls, token=cluster.token)
        self.key = self.id()
        # Makes each call try its endpoints in the given order, so that it meets the faulty one first.
        self.enterContext(mock.patch("random.sample", lambda endpoints, _: endpoints))

    def start_proxy(self, handle_exchange):
        return self.enterContext(start_proxy(cluster.urls[0], handle_exchange))

    def create_client(self, urls, **options):
        return Client(urls, token=cluster.token, **options)

    def expect_error(self, error_type, code, function, *arguments, **options):
        with self.assertRaises(error_type) as raised:
            function(*arguments, **options)
        self.assertEqual(raised.exception.code, code, raised.exception)
        return raised.exception


class OperationTest(ClusterTestCase):
    def test_keys_and_values_round_trip(self):
        keys = ["https://a.example//b/../c?d=e&f#g", "a+b", "a b", "%2F", "ключ", b"\xff\x00", "k" * 1024]
        values = [b"", b"\x00\xff", b"x" * (1 << 20), b"a", b"b", b"c", b"d"]
        items = [Item(value, self.client.put(key, value)) for key, value in zip(keys, values, strict=True)]
        reader = Client(json.loads(cluster.run_command("endpoints", "export")))
        self.assertEqual([reader.get(key) for key in keys], items)
        self.assertEqual(cluster.run_command("get", "ключ"), "b")
        self.assertGreater(self.client.delete(keys[0]), items[0].version)
        self.assertIsNone(reader.get(keys[0]))

    def test_key_of_a_create_only_token_needs_allow_recreation(self):
        cluster.run_command("token", "create", "--role=write", "--create-only", f"--prefix={self.key}/")
        self.client.put(f"{self.key}/a", "value")
        self.expect_error(WriteUnknownError, "forbidden", self.client.delete, f"{self.key}/a")
        self.client.delete(f"{self.key}/a", allow_recreation=True)
        self.assertIsNone(self.client.get(f"{self.key}/a"))

    def test_false_condition_is_a_conflict(self):
        old_version = self.client.put(self.key, "first", if_absent=True)
        version = self.client.put(self.key, "second", if_version=old_version)
        self.assertRaises(ConflictError, self.client.put, self.key, "third", if_absent=True)
        self.assertRaises(ConflictError, self.client.put, self.key, "third", if_version=old_version)
        conflict = self.expect_error(
            ConflictError, "precondition-failed", self.client.delete, self.key, if_version=old_version
        )
        self.assertRaises(ConflictError, self.client.resolve, self.key, conflict.write_id)
        self.assertEqual(self.client.get(self.key), Item(b"second", version))
        self.assertEqual(pickle.loads(pickle.dumps(conflict)).write_id, conflict.write_id)

    def test_threads_lose_no_increment(self):
        def increment_counter(_):
            while True:
                item = self.client.get(self.key)
                try:
                    return self.client.put(self.key, str(int(item.value) + 1), if_version=item.version)
                except ConflictError:
                    continue

        self.client.put(self.key, "0")
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(increment_counter, range(20)))
        self.assertEqual(self.client.get(self.key).value, b"20")

    def test_write_id_takes_effect_once(self):
        write_id = create_write_id()
        version = self.client.put(self.key, "first", write_id=write_id)
        self.client.put(self.key, "second")
        self.assertEqual(self.client.put(self.key, "first", write_id=write_id.upper()), version)
        self.expect_error(WriteUnknownError, "write-id-reused", self.client.put, self.key, "other", write_id=write_id)
        self.assertEqual(self.client.get(self.key).value, b"second")

    def test_expired_write_id_is_unknown(self):
        with mock.patch("time.time_ns", return_value=time.time_ns() - 86400 * 10**9):
            write_id = create_write_id()
        self.expect_error(WriteUnknownError, "write-id-expired", self.client.put, self.key, "", write_id=write_id)
        self.expect_error(WriteUnknownError, "write-id-expired", self.client.resolve, self.key, write_id)

    def test_refused_write_names_its_cause(self):
        client = Client(cluster.urls, token=cluster.run_command("token", "create", "--role=write", "--prefix=other/"))
        for value in (b"", bytes(1 << 20)):
            self.expect_error(WriteUnknownError, "forbidden", client.put, self.key, value)

    def test_certificate_is_verified(self):
        directory = self.enterContext(tempfile.TemporaryDirectory())
        command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
        subprocess.run(
            [*command.split(), "-keyout", "key", "-out", "cert"], cwd=directory, check=True, capture_output=True
        )
        server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server_context.load_cert_chain(f"{directory}/cert", f"{directory}/key")
        url = self.enterContext(start_proxy(cluster.urls[0], Exchange.forward_request, server_context))
        client = self.create_client([url], tls_context=ssl.create_default_context(cafile=f"{directory}/cert"))
        version = client.put(self.key, "value")
        self.assertEqual(client.get(self.key), Item(b"value", version))
        error = self.expect_error(ShiftKVError, "timeout", self.create_client([url], read_timeout=1).get, self.key)
        self.assertIn("CERTIFICATE_VERIFY_FAILED", error.message)


class FailoverTest(ClusterTestCase):
    def test_calls_avoid_a_node_that_hangs(self):
        thread_count = threading.active_count()
        with cluster.pause_node(0):
            version = self.client.put(self.key, "value", if_absent=True)
            self.assertEqual(self.create_client(cluster.urls, read_timeout=2).get(self.key), Item(b"value", version))
            self.expect_error(
                ShiftKVError, "timeout", self.create_client(cluster.urls[:1], read_timeout=0.3).get, self.key
            )
            wait_until(lambda: threading.active_count() <= thread_count, "the end of the attempts")
        self.assertEqual(self.client.get(self.key), Item(b"value", version))

    def test_read_reaches_the_twelfth_node_and_marks_its_hedges(self):
        attempt_kinds, is_finished = [], threading.Event()
        self.addCleanup(is_finished.set)

        def hold_request(exchange):
            attempt_kinds.append(exchange.headers.get("Shiftkv-Attempt"))
            is_finished.wait()

        urls = [self.start_proxy(hold_request) for _ in range(11)] + cluster.urls[:1]
        self.assertIsNone(self.create_client(urls, read_timeout=2).get(self.key))
        self.assertEqual(attempt_kinds, [None] + ["hedge"] * 10)

    def test_read_through_a_single_url_hedges_around_a_silent_node(self):
        attempt_kinds, is_finished = [], threading.Event()
        self.addCleanup(is_finished.set)

        def hold_first_request(exchange):
            attempt_kinds.append(exchange.headers.get("Shiftkv-Attempt"))
            if len(attempt_kinds) > 1:
                return exchange.forward_request()
            is_finished.wait()
            return None

        self.assertIsNone(self.create_client([self.start_proxy(hold_first_request)]).get(self.key))
        self.assertEqual(attempt_kinds[:2], [None, "hedge"])

    def test_retry_after_delays_the_repeat(self):
        for overload_headers, proxy_count in (({}, 1), ({"Shiftkv-Overload": "cluster"}, 2)):
            exchanges = []

            def refuse_first(exchange, exchanges=exchanges, headers=overload_headers):
                exchanges.append(exchange)
                return (
                    Response(503, {"Retry-After": "1", **headers})
                    if len(exchanges) == 1
                    else exchange.forward_request()
                )

            self.assertIsNone(
                self.create_client([self.start_proxy(refuse_first) for _ in range(proxy_count)]).get(self.key)
            )
            self.assertGreaterEqual(exchanges[1].received_at - exchanges[0].received_at, 1)
            self.assertEqual(exchanges[1].headers["Shiftkv-Attempt"], "retry")


class LostReplyTest(ClusterTestCase):
    def test_conditional_write_is_saved_once(self):
        version = self.create_client([self.start_proxy(drop_reply), cluster.urls[1]]).put(
            self.key, "value", if_absent=True
        )
        self.assertEqual(self.client.get(self.key), Item(b"value", version))

    def test_write_without_any_reply_is_unknown_until_resolved(self):
        client = self.create_client([self.start_proxy(drop_reply)], write_timeout=0.5)
        error = self.expect_error(WriteUnknownError, "timeout", client.put, self.key, "value")
        self.expect_error(WriteUnknownError, "timeout", client.resolve, self.key, create_write_id())
        wait_until(lambda: self.client.get(self.key), "the write")
        self.assertEqual(self.client.get(self.key), Item(b"value", self.client.resolve(self.key, error.write_id)))

    def test_write_is_resolved_if_a_proxy_removes_the_id_headers_and_the_reply(self):
        def remove_id_headers(exchange):
            exchange.headers.pop("Idempotency-Key", None)
            exchange.headers.pop("Shiftkv-Write-Id", None)
            drop_reply(exchange)

        client = self.create_client([self.start_proxy(remove_id_headers)], write_timeout=0.5)
        error = self.expect_error(WriteUnknownError, "timeout", client.put, self.key, "value")
        wait_until(lambda: self.client.get(self.key), "the write")
        self.assertEqual(self.client.get(self.key), Item(b"value", self.client.resolve(self.key, error.write_id)))

    def test_delayed_request_has_no_effect_after_a_failure(self):
        exchanges = []
        client = self.create_client([self.start_proxy(exchanges.append)], write_timeout=0.5)
        error = self.expect_error(WriteUnknownError, "timeout", client.put, self.key, "value")
        self.expect_error(WriteFailedError, "write-cancelled", self.client.resolve, self.key, error.write_id)
        self.assertEqual(exchanges[0].forward_request().status, 409)
        self.assertIsNone(self.client.get(self.key))

    def test_refusal_of_a_resent_request_is_unknown(self):
        def resend_with_invalid_token(exchange):
            exchange.forward_request()
            exchange.headers["Authorization"] = "Bearer invalid"
            return exchange.forward_request()

        client = self.create_client([self.start_proxy(resend_with_invalid_token)])
        self.expect_error(WriteUnknownError, "unauthenticated", client.put, self.key, "value")
        self.assertEqual(self.client.get(self.key).value, b"value")

    def test_outcome_of_another_write_id_is_unknown(self):
        def resend_with_other_id(exchange):
            exchange.forward_request()
            exchange.target = exchange.target.replace(exchange.headers["Idempotency-Key"], create_write_id())
            return exchange.forward_request()

        client = self.create_client([self.start_proxy(resend_with_other_id)])
        self.expect_error(WriteUnknownError, "unexpected-response", client.put, self.key, "value", if_absent=True)


class BindingTest(ClusterTestCase):
    def expect_latest_value(self, handle_exchange):
        client = self.create_client([self.start_proxy(handle_exchange), cluster.urls[1]])
        for value in (b"first", b"second"):
            version = client.put(self.key, value)
            self.assertEqual(client.get(self.key), Item(value, version))

    def test_cached_response_is_ignored(self):
        cache = {}
        self.expect_latest_value(lambda exchange: cache.setdefault(exchange.method, exchange.forward_request()))

    def test_truncated_response_is_ignored(self):
        def truncate_response(exchange):
            response = exchange.forward_request()
            return Response(response.status, response.headers, response.body[:-1])

        self.expect_latest_value(truncate_response)

    def test_truncated_request_is_not_stored(self):
        def truncate_request(exchange):
            exchange.body = exchange.body[:-1]
            return exchange.forward_request()

        self.expect_latest_value(truncate_request)

    def test_404_of_a_proxy_or_of_another_path_is_not_absence(self):
        def change_path(exchange):
            exchange.target = "/other"
            return exchange.forward_request()

        self.expect_latest_value(change_path)
        self.expect_latest_value(lambda _: Response(404, {}))

    def test_other_cluster_is_ignored(self):
        other_cluster = self.enterContext(start_cluster(node_count=1))

        def misroute_request(exchange):
            exchange.upstream_url = other_cluster.urls[0]
            del exchange.headers["Shiftkv-Cluster-Id"]
            return exchange.forward_request()

        self.expect_latest_value(misroute_request)


class ArgumentTest(ClusterTestCase):
    def test_ranges_are_padded(self):
        self.assertEqual(expand_pattern("http://kv{08..10}:1", 3), ["http://kv08:1", "http://kv09:1", "http://kv10:1"])

    def test_invalid_configuration_is_refused(self):
        url = cluster.urls[0]
        other_list = {"format": 1, "cluster_id": "0" * 32, "urls": [url]}
        invalid_urls = ["127.0.0.1:1", "http://user@localhost", url + "?a", url + "/{2..1}", url + "/{0..999999}"]
        for endpoints in itertools.chain(
            [[], url, {"format": 2, "urls": [url]}, other_list], ([url] for url in invalid_urls)
        ):
            with self.subTest(endpoints):
                self.assertRaises(ValueError, Client, endpoints, cluster_id=cluster.cluster_id)
        self.assertRaisesRegex(ValueError, "identify the cluster", Client, [url])
        self.assertRaisesRegex(ValueError, "line break", Client, [url], token=cluster.token + "\n")
        self.assertRaisesRegex(ValueError, "plain text", self.create_client, ["http://kv.invalid"])
        self.assertRaisesRegex(ValueError, "read_timeout", self.create_client, [url], read_timeout=0)

    def test_invalid_write_sends_nothing(self):
        exchanges = []
        client = self.create_client([self.start_proxy(exchanges.append)])
        for key, value in (("", ""), ("k" * 1025, ""), ("k", bytes((1 << 20) + 1))):
            self.assertRaises(ValueError, client.put, key, value)
        for options in (
            {"if_version": 0},
            {"if_version": 1.0},
            {"if_version": 1, "if_absent": True},
            {"write_id": str(uuid.uuid4())},
        ):
            self.assertRaises(ValueError, client.put, "k", "", **options)
        self.assertRaises(TypeError, client.put, "k", 7)
        self.assertEqual(exchanges, [])


class WatchTest(ClusterTestCase):
    def test_follows_keys_past_paused_nodes(self):
        keys, state = [b"\xff" + self.key.encode(), *(f"{self.key}/{index}" for index in range(40))], {}
        watch = self.enterContext(self.client.watch(keys))
        watchdog = threading.Timer(60, watch.close)
        watchdog.start()
        self.addCleanup(watchdog.cancel)

        def wait_for_item(key, expected):
            while watch.get_status() != "current" or key not in state or state[key] != expected:
                state.update(next(watch).changes)

        wait_for_item(keys[0], None)
        self.assertEqual(state, dict.fromkeys(keys))
        for node_index, value in enumerate([b"\x00\xff" * (1 << 19), b"", b"text"]):
            with cluster.pause_node(node_index):
                wait_for_item(keys[0], Item(value, self.client.put(keys[0], value)))
        self.client.delete(keys[0])
        wait_for_item(keys[0], None)
