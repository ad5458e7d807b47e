"""The commands of docs/recipes.md, and each of its programs under faults, against real nodes."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from dev_cluster import start_cluster
from faulty_proxy import Response, start_proxy
from shiftkv import Client

DOCS_DIRECTORY = Path(__file__).resolve().parents[3] / "docs"
PYTHON_PROGRAM = (sys.executable, "newsroom.py")
MANIFEST = {"title": 'Résultats "2/3" \\ \u2028 \x7f \t 🗳', "url": "https://herald.example/a"}


def setUpModule():
    global cluster, client
    cluster = unittest.enterModuleContext(start_cluster())
    client = Client(cluster.urls, token=cluster.token)


class RecipeTestCase(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        shutil.copytree(DOCS_DIRECTORY / "recipes", self.directory, dirs_exist_ok=True)
        self.newsroom = self.id()

    def start_command(self, *command, urls=None):
        environment = os.environ | {
            "SHIFTKV_ENDPOINTS": ",".join(urls or cluster.urls),
            "SHIFTKV_TOKEN": cluster.token,
            "TMPDIR": self.directory,
        }
        return subprocess.Popen(
            command, cwd=self.directory, env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )

    def run_command(self, *command, urls=None, is_error_expected=False):
        process = self.start_command(*command, urls=urls)
        output, _ = process.communicate()
        self.assertEqual(process.returncode != 0, is_error_expected, output)
        return output

    def get_articles(self):
        index = client.get(f"newsrooms/{self.newsroom}/index")
        return json.loads(index.value)["articles"] if index else []

    def verify_article(self, article, **options):
        return self.run_command(*PYTHON_PROGRAM, "verify", self.newsroom, article, **options)


class PageTest(RecipeTestCase):
    def test_commands_of_the_page(self):
        self.newsroom = "herald"
        blocks = re.findall(r"```sh\n(.*?)```", (DOCS_DIRECTORY / "recipes.md").read_text(), re.DOTALL)
        preamble = f"unset SHIFTKV_ENDPOINTS SHIFTKV_TOKEN; export SHIFTKV_CLUSTER='{cluster.cluster_file}'\n"
        output = self.run_command("bash", "-euo", "pipefail", "-c", preamble + "".join(blocks))
        self.assertEqual(output.count("Résultats"), 2, output)
        self.assertEqual(self.get_articles(), ["results", "turnout", "recount", "analysis"])
        self.verify_article("results")
        self.assertIn(b"retracted", client.get("newsrooms/herald/manifests/recount").value)
        self.assertIn("does not match", self.verify_article("turnout", is_error_expected=True))
        client.put("newsrooms/herald/manifests/moved", client.get("newsrooms/herald/manifests/results").value)
        self.assertIn("does not match", self.verify_article("moved", is_error_expected=True))


class ProgramChecks:
    """The tests of one `program`, for a subclass of RecipeTestCase."""

    def setUp(self):
        super().setUp()
        (self.directory / "manifest.json").write_text(json.dumps(MANIFEST, ensure_ascii=False))
        for key_file in ("first.pem", "second.pem"):
            self.run_command("openssl", "genpkey", "-algorithm", "ed25519", "-out", key_file)

    def format_publish_command(self, article, key_file="first.pem"):
        return (*self.program, "publish", self.newsroom, article, key_file, "manifest.json")

    def start_proxy(self, handle_exchange):
        return [self.enterContext(start_proxy(cluster.urls[0], handle_exchange))]

    def test_older_manifest_verifies_after_a_rotation(self):
        for article, key_file in (("old", "first.pem"), ("new", "second.pem"), ("new", "second.pem")):
            self.run_command(*self.program, "add-key", self.newsroom, key_file)
            self.run_command(*self.format_publish_command(article, key_file))
        self.assertEqual(len(json.loads(client.get(f"keys/{self.newsroom}/signing").value)["keys"]), 2)
        self.assertEqual([json.loads(self.verify_article(article)) for article in self.get_articles()], [MANIFEST] * 2)

    def test_manifest_with_a_byte_order_mark_keeps_its_numbers(self):
        manifest = {"id": 2**63 + 1, "title": "\x7f"}
        text = json.dumps(manifest, ensure_ascii=False, indent=1)
        (self.directory / "manifest.json").write_text(text, encoding="utf-8-sig", newline="\r\n")
        self.run_command(*self.program, "add-key", self.newsroom, "first.pem")
        self.run_command(*self.format_publish_command("a"))
        self.assertEqual(json.loads(self.verify_article("a")), manifest)

    def test_crash_after_the_first_write_is_harmless(self):
        def kill_after_write(exchange):
            response = exchange.forward_request()
            if exchange.method == "PUT":
                process.kill()
            return response

        process = self.start_command(*self.format_publish_command("a"), urls=self.start_proxy(kill_after_write))
        process.communicate()
        self.assertEqual(self.get_articles(), [])
        self.assertIsNotNone(client.get(f"newsrooms/{self.newsroom}/manifests/a"))
        self.run_command(*self.format_publish_command("a"))
        self.assertEqual(self.get_articles(), ["a"])

    def test_concurrent_index_entries_are_kept(self):
        concurrent_articles = ["x", "y"]

        def change_index_first(exchange):
            is_index_write = exchange.method == "PUT" and exchange.target.endswith("index")
            if is_index_write and concurrent_articles:
                articles = [*self.get_articles(), concurrent_articles.pop(0)]
                client.put(f"newsrooms/{self.newsroom}/index", json.dumps({"articles": articles}))
            return exchange.forward_request()

        self.run_command(*self.format_publish_command("a"), urls=self.start_proxy(change_index_first))
        self.assertEqual(self.get_articles(), ["x", "y", "a"])

    def test_lost_reply_and_false_response_are_retried(self):
        exchanges = []

        def inject_faults(exchange):
            exchanges.append(exchange)
            response = exchange.forward_request()
            stale_index = Response(
                200,
                response.headers | {"Shiftkv-Request-Id": "other", "Shiftkv-Size": "18", "ETag": '"1"'},
                b'{"articles":["a"]}',
            )
            return {2: None, 4: stale_index}.get(len(exchanges), response)

        self.run_command(*self.format_publish_command("a"), urls=self.start_proxy(inject_faults))
        write_ids = [re.search("write_id=([^&]+)", sent.target)[1] for sent in exchanges[1:3]]
        self.assertEqual(write_ids[0], write_ids[1])
        self.assertEqual(self.get_articles(), ["a"])

    def test_invalid_input_writes_nothing(self):
        self.run_command(*self.format_publish_command("a/b"), is_error_expected=True)
        self.run_command(*self.format_publish_command("a", "manifest.json"), is_error_expected=True)
        for text in ("", "{", '{"title": "é"}', '"\xf4\x90\x80\x80"', '"\xf8\x88\x80\x80\x80"'):
            (self.directory / "manifest.json").write_text(text, encoding="latin-1")
            self.run_command(*self.format_publish_command("a"), is_error_expected=True)
        self.assertEqual(cluster.run_command("list", f"newsrooms/{self.newsroom}/"), "")


class ShellTest(ProgramChecks, RecipeTestCase):
    program = ("./newsroom.sh",)


class PythonTest(ProgramChecks, RecipeTestCase):
    program = PYTHON_PROGRAM


class PHPTest(ProgramChecks, RecipeTestCase):
    program = ("php", "newsroom.php")

    def test_network_error_is_printed_with_its_url(self):
        urls = self.start_proxy(lambda _: None)
        output = self.run_command(*self.format_publish_command("a"), urls=urls, is_error_expected=True)
        self.assertRegex(output, re.escape(urls[0]) + r"/v1/kv\S*: \w+")
