"""Watches of scripted nodes."""

import contextlib
import http.server
import json
import queue
import threading
import time
import unittest
from unittest import mock
from urllib.parse import parse_qs, urlsplit

from shiftkv import Client, Item, Update

CLUSTER_ID = "0123456789abcdef" * 2
TIMEOUT_SECONDS = 30


class ScriptedStream(http.server.BaseHTTPRequestHandler):
    """A node's side of one watch, which stays open until the test ends it."""

    def do_GET(self):
        self.received_at, self.ended = time.monotonic(), threading.Event()
        self.query = urlsplit(self.path).query
        self.server.streams.put(self)
        self.ended.wait(TIMEOUT_SECONDS)

    def send_headers(self, status=200, **headers):
        self.send_response_only(status)
        binding = {"Shiftkv-Cluster-Id": CLUSTER_ID, "Shiftkv-Request-Id": self.headers["Shiftkv-Request-Id"]}
        for name, value in (binding | {"Content-Type": "text/event-stream"} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        return self

    def send_event(self, name, **data):
        with contextlib.suppress(ConnectionError):
            self.wfile.write(f": comment\nevent: {name}\ndata: {json.dumps(data)}\n\n".encode())

    def send_value(self, key, version):
        self.send_event("change", key=key, status=200, version=str(version), value="é")

    def send_absence(self, key):
        self.send_event("change", key=key, status=404, problem="urn:shiftkv:problem:not-found")

    def send_current(self):
        self.send_event("current", as_of_ms=int((time.monotonic() - self.received_at) * 1000), resume="r1")


def create_item(version):
    return Item("é".encode(), version)


class ScriptedWatchTest(unittest.TestCase):
    def setUp(self):
        self.streams, urls = queue.SimpleQueue(), []
        for _ in range(2):
            server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), ScriptedStream))
            server.streams = self.streams
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
            self.addCleanup(server.shutdown)
            urls.append(f"http://127.0.0.1:{server.server_port}")
        self.client = Client(urls, cluster_id=CLUSTER_ID)
        self.get_wall_time, self.suspended_seconds = time.time, 0
        self.enterContext(mock.patch("time.time", lambda: self.get_wall_time() + self.suspended_seconds))
        # Only a failure starts another attempt, so a slow machine does not reorder the streams.
        self.enterContext(mock.patch("random.uniform", lambda minimum, _: minimum and TIMEOUT_SECONDS / 10))

    def accept_stream(self):
        stream = self.streams.get(timeout=TIMEOUT_SECONDS)
        self.addCleanup(stream.ended.set)
        return stream

    def start_current_watch(self):
        watch = self.enterContext(self.client.watch(["a", b"b"]))
        stream = self.accept_stream().send_headers()
        stream.send_value("a", 5)
        stream.send_absence("b")
        stream.send_current()
        self.assertEqual(next(watch), Update({"a": create_item(5), b"b": None}, "current"))
        return watch, stream

    def test_resumes_on_another_node_and_rejects_an_older_value(self):
        watch, first = self.start_current_watch()
        self.assertEqual(next(watch).status, "disconnected")
        second = self.accept_stream().send_headers()
        self.assertIsNot(second.server, first.server)
        self.assertEqual(second.query, "key=a&if_none_match=5&key=b&if_none_match=0&resume=r1")
        second.send_value("a", 4)
        second.send_current()
        second.send_value("b", 7)
        update = next(watch)
        self.assertEqual((update.changes, update.status), ({b"b": create_item(7)}, "disconnected"))
        self.assertIn("version 4", str(update.cause))
        second.send_value("a", 5)
        second.send_current()
        self.assertEqual(next(watch), Update({}, "current"))

    def test_deleted_value_does_not_return(self):
        watch, stream = self.start_current_watch()
        stream.send_absence("a")
        self.assertEqual(next(watch).changes, {"a": None})
        stream.send_value("a", 5)
        stream.send_value("b", 7)
        self.assertEqual(next(watch).changes, {b"b": create_item(7)})

    def test_heartbeat_from_before_a_suspension_is_no_proof(self):
        watch, stream = self.start_current_watch()
        self.suspended_seconds = 3600
        self.assertEqual(watch.get_status(), "disconnected")
        stream.send_current()
        stream.send_value("a", 6)
        while not (update := next(watch)).changes:
            self.assertEqual(update.status, "disconnected")
        self.assertEqual(update.status, "disconnected")

    def test_slow_consumer_is_disconnected_and_gets_the_newest_value(self):
        watch, stream = self.start_current_watch()
        for version in range(6, 1000):
            if watch.get_status() == "disconnected":
                break
            stream.send_value("a", version)
            stream.send_current()
            time.sleep(0.1)
        self.assertLess(version, 40)
        self.assertEqual(next(watch), Update({"a": create_item(version - 1)}, "current"))

    def test_accepts_a_lower_rate_after_streams_without_a_proof(self):
        self.enterContext(mock.patch("random.random", lambda: 0))
        watch = self.enterContext(self.client.watch(["a"]))
        for _ in range(3):
            stream = self.accept_stream().send_headers()
            stream.send_event("change")
        stream = self.accept_stream().send_headers()
        for _ in range(18):
            stream.send_event("padding", text="x" * 400)
            time.sleep(0.25)
        stream.send_value("a", 1)
        self.assertEqual(next(watch).changes or next(watch).changes, {"a": create_item(1)})

    def test_ignores_another_cluster(self):
        watch = self.enterContext(self.client.watch(["a"]))
        stream = self.accept_stream().send_headers(**{"Shiftkv-Cluster-Id": "f" * 32})
        stream.send_value("a", 1)
        stream.send_current()
        update = next(watch)
        self.assertEqual((update.changes, update.status), ({}, "disconnected"))
        self.assertIn("Shiftkv-Cluster-Id", str(update.cause))

    def test_divides_and_replaces_keys(self):
        keys = [f"key{index}" for index in range(40)]
        watch = self.enterContext(self.client.watch(keys, known_versions=dict.fromkeys(keys, 1)))
        streams = [self.accept_stream().send_headers() for _ in range(2)]
        self.assertEqual(sorted(len(parse_qs(stream.query)["key"]) for stream in streams), [8, 32])
        streams[0].send_current()
        self.assertEqual(watch.get_status(), "disconnected")
        streams[1].send_current()
        self.assertEqual(next(watch), Update({}, "current"))
        watch.set_keys(["key0", "new"])
        self.assertEqual(next(watch).status, "disconnected")
        self.assertEqual(self.accept_stream().query, "key=key0&if_none_match=1&key=new")
        self.assertRaises(TypeError, watch.set_keys, "key")
        self.assertRaises(ValueError, watch.set_keys, [""])
        self.assertRaises(ValueError, watch.set_keys, ["a"], known_versions={"a": "1"})
        watch.close()
        self.assertEqual(list(watch), [])
