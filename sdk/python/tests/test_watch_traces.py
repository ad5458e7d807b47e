"""Runs the watch traces of all clients, which their file describes, with scripted streams and a scripted clock."""

import queue
import threading
import unittest
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

from shiftkv import Client
from shiftkv._watch_stream import Event, Stream, SuspensionClock

TRACES_PATH = Path(__file__).parents[3] / "client/testdata/watch_traces.txt"
TIMEOUT_SECONDS = 30


class ScriptedStream(Stream):
    opened: queue.SimpleQueue["ScriptedStream"]

    def read_events(self, target: str, clock: SuspensionClock, claim_batch: Callable[[], bool]) -> Iterator[Event]:
        self.query, self.events, self.applied = target.partition("?")[2], queue.SimpleQueue(), threading.Semaphore(0)
        self.sent_at = self.received_at = clock.get_time()
        if claim_batch():
            self.opened.put(self)
        while True:
            try:
                yield self.events.get()
            finally:
                self.applied.release()

    def send_event(self, name: str, **fields: Any) -> None:
        """Return once the client has applied the event."""
        self.events.put((name, fields))
        assert self.applied.acquire(timeout=TIMEOUT_SECONDS), f"the client has not read the event {name}"


class WatchTraceTest(unittest.TestCase):
    def test_traces(self) -> None:
        self.enterContext(mock.patch("shiftkv._watch_batch.Stream", ScriptedStream))
        self.enterContext(mock.patch.object(SuspensionClock, "get_time", lambda _: self.now))
        for trace in TRACES_PATH.read_text().strip().split("\n\n")[1:]:
            name, *steps = trace.split("\n")
            self.now, ScriptedStream.opened = 0.0, queue.SimpleQueue()
            client = Client(["http://127.0.0.1:1", "http://127.0.0.1:2"], cluster_id="0" * 32)
            with self.subTest(name), client.watch([]) as self.watch:
                for step in steps:
                    verb, argument = step.split(" ", 1)
                    self.assertIn(self.run_step(verb, argument), (None, argument), step)

    def run_step(self, verb: str, argument: str) -> str | None:
        """Return the result of a step that has an expected one."""
        match verb:
            case "keys":
                entries = [text.partition("=") for text in argument.split()]
                known_versions = {key: int(version) for key, _, version in entries if version}
                self.watch.set_keys([key for key, _, _ in entries], known_versions=known_versions)
            case "accept":
                self.stream = ScriptedStream.opened.get(timeout=TIMEOUT_SECONDS)
                return self.stream.query
            case "change":
                key, version = argument.split("=")
                absence = {"status": 404, "problem": "urn:shiftkv:problem:not-found"}
                fields = absence if version == "0" else {"status": 200, "version": version, "value": ""}
                self.stream.send_event("change", key=key, **fields)
            case "proof":
                age_milliseconds = (self.now - self.stream.received_at) * 1000
                self.stream.send_event("current", as_of_ms=age_milliseconds - int(argument), resume="r1")
            case "sleep":
                self.now += int(argument) / 1000
            case "update":
                update = next(self.watch)
                changes = [f"{key}={item.version if item else 0}" for key, item in update.changes.items()]
                return " ".join([*changes, update.status])
            case "status":
                return self.watch.get_status()
            case _:
                return "an unknown step"
        return None
