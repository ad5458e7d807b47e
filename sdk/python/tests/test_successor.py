"""Moves between real clusters."""

import json
import tempfile
import time
import unittest
from pathlib import Path

import shiftkv
from dev_cluster import start_cluster, wait_until


class SuccessorTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.old, self.new = self.enterContext(start_cluster(1)), self.enterContext(start_cluster(1))
        self.shipped = json.loads(self.old.run_command("endpoints", "export"))
        self.publisher = shiftkv.Client(self.shipped, token=self.old.token)
        self.version = self.publisher.put("name", "old")
        key_path = self.directory / "backup.key"
        self.old.run_command("backup", "create", self.directory / "backup", "--signing-key", key_path)
        self.new.run_command("backup", "restore", self.directory / "backup", "--verification-key", key_path)
        self.new.run_command("put", "name", "new")

    def test_client_follows_a_retired_cluster(self):
        watch = self.enterContext(shiftkv.Client(self.shipped).watch(["name"]))
        self.assertEqual(next(watch).changes["name"].value, b"old")
        earlier_id = shiftkv.create_write_id()
        (self.directory / "successor").write_text(self.new.run_command("cluster", "succeed", self.old.cluster_id))
        self.old.run_command("cluster", "retire", "--accept-data-loss", self.directory / "successor")
        self.old.run_command("token", "export", self.directory / "tokens")
        self.new.run_command("token", "import", self.directory / "tokens")

        self.assertEqual(self.publisher.get("name").value, b"new")
        self.assertEqual(self.publisher.get_cluster_id(), self.new.cluster_id)
        with self.assertRaises(shiftkv.WriteUnknownError) as raised:
            self.publisher.resolve("name", earlier_id)
        self.assertEqual(raised.exception.code, "cluster-changed")
        time.sleep(0.002)  # The time of the next write ID must follow the move.
        for client in (self.publisher, shiftkv.Client(self.new.urls, token=self.old.token)):
            with self.assertRaises(shiftkv.ConflictError):
                client.put("name", "stale", if_version=self.version)
        wait_until(lambda: any(item.value == b"new" for item in next(watch).changes.values()), "the watch")

    def test_client_never_goes_back_while_both_clusters_run(self):
        def create_client():
            shipped = {**self.shipped, "urls": self.old.urls + self.new.urls}
            return shiftkv.Client(shipped, endpoint_cache_file=self.directory / "cache.json")

        self.assertEqual({create_client().get("name").value for _ in range(10)}, {b"old"})
        self.new.run_command("cluster", "succeed", self.old.cluster_id)
        client = create_client()
        wait_until(lambda: client.get("name").value == b"new", "the move")
        self.assertEqual(
            {reader.get("name").value for _ in range(10) for reader in (client, create_client())}, {b"new"}
        )

    def test_conflict_is_unknown_while_the_predecessor_may_have_saved_the_write(self):
        token = self.old.run_command("token", "create", "--role", "write").strip()
        self.old.run_command("token", "export", self.directory / "tokens")
        self.new.run_command("cluster", "succeed", self.old.cluster_id)
        self.new.run_command("token", "import", "--accept-later-revocations", self.directory / "tokens")
        client = shiftkv.Client(self.new.urls, token=token)
        with self.assertRaises(shiftkv.WriteUnknownError):
            client.put("name", "stale", if_version=self.version)
        time.sleep(0.002)  # The time of the next write ID must follow the move.
        with self.assertRaises(shiftkv.ConflictError):
            client.put("name", "stale", if_version=self.version)
        with self.assertRaises(shiftkv.WriteUnknownError):
            client.put("name", "stale", if_version=self.version, write_id=shiftkv.create_write_id())
