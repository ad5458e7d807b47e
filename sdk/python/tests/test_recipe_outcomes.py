"""One table of write outcomes for the recipes in all four languages, against real nodes."""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path

from dev_cluster import start_cluster
from faulty_proxy import Exchange, Response, start_proxy
from shiftkv import Client

ROOT_DIRECTORY = Path(__file__).resolve().parents[3]
RECIPE_DIRECTORY = ROOT_DIRECTORY / "docs/recipes"
JS_DIRECTORY = Path(os.environ.get("SHIFTKV_JS_DIRECTORY", ROOT_DIRECTORY / "sdk/js"))
INVALID_TEXTS = ["NaN", '{"a": -Infinity}', "[01]", "[1.]", "[.5]", "[+1]", "[1,]", "1 2", '"\t"', '"\0"', "1\0", "\f1"]


def setUpModule() -> None:
    global cluster, directory
    cluster = unittest.enterModuleContext(start_cluster())
    directory = Path(unittest.enterModuleContext(tempfile.TemporaryDirectory()))
    for name in ("first.pem", "second.pem", "third.pem"):
        subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", directory / name], check=True)


def is_manifest_write(exchange: Exchange) -> bool:
    return exchange.method == "PUT" and "manifests" in exchange.target


class OutcomeChecks:
    """The table, for a subclass of TestCase that has `program`."""

    program: tuple[str | Path, ...]

    def setUp(self) -> None:
        self.newsroom = self.id()
        self.client = Client(cluster.urls, token=cluster.token)
        self.environment = {"SHIFTKV_TOKEN": cluster.token, "SHIFTKV_ENDPOINTS": ",".join(cluster.urls)}

    def start_job(self, text: str, article: str = "a", url: str | None = None) -> subprocess.Popen[str]:
        with tempfile.NamedTemporaryFile(dir=directory, delete=False) as manifest_file:
            manifest_file.write(text.encode())
        return subprocess.Popen(
            [*self.program, "publish", self.newsroom, article, directory / "first.pem", manifest_file.name],
            env=os.environ | self.environment | {"TMPDIR": directory} | ({"SHIFTKV_ENDPOINTS": url} if url else {}),
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    def run_job(self, text: str, article: str = "a", url: str | None = None, is_error_expected: bool = False) -> str:
        process = self.start_job(text, article, url)
        output, _ = process.communicate()
        self.assertEqual(process.returncode != 0, is_error_expected, f"{text!r}: {output}")
        return output

    def start_proxy(self, handle_exchange: Callable[[Exchange], Response | None]) -> str:
        return self.enterContext(start_proxy(cluster.urls[0], handle_exchange))

    def capture_write(self, text: str) -> Exchange:
        """Return the manifest's write of a job that is killed while the network delays that write."""
        writes = []

        def delay_write(exchange: Exchange) -> Response | None:
            if not is_manifest_write(exchange):
                return exchange.forward_request()
            writes.append(exchange)
            process.kill()
            return None

        process = self.start_job(text, url=self.start_proxy(delay_write))
        process.communicate()
        return writes[0]

    def get_payloads(self) -> dict[str, str]:
        """Return the payload of each article in the index."""
        prefix = f"newsrooms/{self.newsroom}/"
        articles = json.loads(self.client.get(prefix + "index").value)["articles"]
        self.assertEqual(len(articles), len(set(articles)))
        return {name: json.loads(self.client.get(f"{prefix}manifests/{name}").value)["payload"] for name in articles}

    def test_delayed_write_keeps_a_correction(self) -> None:
        for article_state in ("absent", "present"):
            delayed_write = self.capture_write('"error"')
            self.run_job('"error"')
            self.run_job('"correction"')
            delayed_write.forward_request()
            self.assertEqual(self.get_payloads(), {"a": '"correction"'}, article_state)

    def test_delayed_write_keeps_a_manifest_that_was_published_again(self) -> None:
        self.run_job('"original"')
        delayed_write = self.capture_write('"error"')
        self.run_job('"original"')
        delayed_write.forward_request()
        self.assertEqual(self.get_payloads(), {"a": '"original"'})

    def test_delayed_first_publication_keeps_a_retraction(self) -> None:
        delayed_write = self.capture_write('"error"')
        self.run_job('"error"')
        self.run_job('{"retracted":true}')
        delayed_write.forward_request()
        self.assertEqual(self.get_payloads(), {"a": '{"retracted":true}'})

    def test_conflict_succeeds_only_with_the_same_manifest(self) -> None:
        delayed_writes = []

        def deliver_delayed_write(exchange: Exchange) -> Response:
            if is_manifest_write(exchange):
                delayed_writes[-1].forward_request()
            return exchange.forward_request()

        url = self.start_proxy(deliver_delayed_write)
        for other_text, is_error_expected in (('"own"', False), ('"other"', True)):
            delayed_writes.append(self.capture_write(other_text))
            self.run_job('"own"', url=url, is_error_expected=is_error_expected)
            self.assertEqual(self.get_payloads(), {"a": other_text})

    def test_lost_responses_are_retried_behind_a_proxy_that_removes_write_id_headers(self) -> None:
        write_ids = set()

        def lose_first_response(exchange: Exchange) -> Response | None:
            for name in list(exchange.headers):
                if name.lower() in ("idempotency-key", "shiftkv-write-id"):
                    del exchange.headers[name]
            response, match = exchange.forward_request(), re.search("write_id=([^&]+)", exchange.target)
            if match and match[1] not in write_ids:
                write_ids.add(match[1])
                return None
            return response

        self.run_job("1", url=self.start_proxy(lose_first_response))
        self.assertEqual((self.get_payloads(), len(write_ids)), ({"a": "1"}, 2))

    def test_job_fails_behind_a_proxy_that_removes_conditions(self) -> None:
        def remove_condition(exchange: Exchange) -> Response:
            exchange.headers = {name: text for name, text in exchange.headers.items() if name[:3].lower() != "if-"}
            return exchange.forward_request()

        self.run_job("1")
        url = self.start_proxy(remove_condition)
        for article in ("a", "b"):
            self.assertIn("a proxy must forward", self.run_job("2", article, url, is_error_expected=True))
        self.assertEqual(self.get_payloads(), {"a": "1"})

    def test_large_index_is_updated_if_its_upload_takes_4_seconds(self) -> None:
        def delay_large_request(exchange: Exchange) -> Response:
            response = exchange.forward_request()
            time.sleep(4 if len(exchange.body) > len(index) else 0)
            return response

        key, index = (
            f"newsrooms/{self.newsroom}/index",
            json.dumps({"articles": ["x" * 200_000]}, separators=(",", ":")),
        )
        self.client.put(key, index)
        self.run_job("1", url=self.start_proxy(delay_large_request))
        self.assertEqual(json.loads(self.client.get(key).value)["articles"][1:], ["a"])

    def test_create_only_token_repeats_a_job_and_fails_a_correction(self) -> None:
        for name, options in {
            "SHIFTKV_TOKEN": (f"--prefix=newsrooms/{self.newsroom}/manifests/", "--create-only"),
            "SHIFTKV_INDEX_TOKEN": (f"--prefix=newsrooms/{self.newsroom}/index", "--literal-prefix"),
        }.items():
            self.environment[name] = cluster.run_command("token", "create", "--role=write", "--holder=cms", *options)
        for article in ("a", "b", "b"):
            self.run_job("1", article)
        self.assertIn("create-only", self.run_job("2", is_error_expected=True))
        self.assertEqual(self.get_payloads(), {"a": "1", "b": "1"})

    def test_job_moves_to_a_successor_but_not_to_another_cluster(self) -> None:
        old, new = self.enterContext(start_cluster(1)), self.enterContext(start_cluster(1))
        state_directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        backup, key, successor, tokens = (state_directory / name for name in ("backup", "key", "successor", "tokens"))
        self.environment["SHIFTKV_TOKEN"], self.client = old.token, Client(new.urls, token=new.token)
        self.run_job("1", url=old.urls[0])
        self.run_job("1", "unrelated", url=cluster.urls[0], is_error_expected=True)
        old.run_command("cluster", "freeze")
        old.run_command("backup", "create", backup, "--signing-key", key)
        new.run_command("backup", "restore", backup, "--verification-key", key)
        successor.write_text(new.run_command("cluster", "succeed", old.cluster_id))
        old.run_command("cluster", "retire", successor)
        old.run_command("token", "export", tokens)
        new.run_command("token", "import", tokens)
        self.run_job("2", url=old.urls[0])
        self.run_job("3", "b", url=new.urls[0])
        self.assertEqual(self.get_payloads(), {"a": "2", "b": "3"})


class FileChecks(OutcomeChecks):
    """Adds the checks of a program that signs the text of a file."""

    def test_payload_is_the_text_of_the_file(self) -> None:
        text = ' {"a": [1e999, 12345678901234567890.10, -0, {}, [ ], true],\r\n\t"é\x7f": "\\u007f\\\\\\"\\/"}\n'
        self.run_job(text)
        self.assertEqual(self.get_payloads(), {"a": text})

    def test_deeply_nested_manifest_is_saved(self) -> None:
        text = '{"a":[' * 40 + "]}" * 40
        self.run_job(text)
        self.assertEqual(self.get_payloads(), {"a": text})

    def test_text_that_is_not_json_is_refused(self) -> None:
        for text in INVALID_TEXTS:
            self.run_job(text, is_error_expected=True)
        self.assertEqual(cluster.run_command("list", f"newsrooms/{self.newsroom}/"), "")


class ShellTest(FileChecks, unittest.TestCase):
    program = (RECIPE_DIRECTORY / "newsroom.sh",)


class PHPTest(FileChecks, unittest.TestCase):
    program = ("php", RECIPE_DIRECTORY / "newsroom.php")


class PythonTest(FileChecks, unittest.TestCase):
    program = (sys.executable, RECIPE_DIRECTORY / "newsroom.py")

    @unittest.expectedFailure
    def test_delayed_first_publication_keeps_a_deletion(self) -> None:
        """A known bug of all four programs: journal/bug-delayed-publication-undoes-deletion.md."""
        key, delayed_write = f"newsrooms/{self.newsroom}/manifests/a", self.capture_write('"error"')
        self.run_job('"error"')
        self.client.delete(key)
        delayed_write.forward_request()
        self.assertIsNone(self.client.get(key))


class TypeScriptTest(OutcomeChecks, unittest.TestCase):
    program = ("node", JS_DIRECTORY / "build/test/support/recipe-program.js")


class KeyRemovalTest(unittest.TestCase):
    def test_repeated_removal_keeps_the_older_and_the_newer_key(self) -> None:
        environment = os.environ | {"SHIFTKV_ENDPOINTS": ",".join(cluster.urls)}
        environment |= {"SHIFTKV_TOKEN": cluster.token, "KEY_TOKEN": cluster.token}
        client = Client(cluster.urls, token=cluster.token)
        for name in ("third.pem", "first.pem", "second.pem"):
            command = [RECIPE_DIRECTORY / "newsroom.sh", "add-key", "herald", name]
            subprocess.run(command, cwd=directory, env=environment, check=True)
        older_key, _, newer_key = json.loads(client.get("keys/herald/signing").value)["keys"]
        block = re.findall(r"```sh\n(.*?)```", (ROOT_DIRECTORY / "docs/recipes.md").read_text(), re.DOTALL)[-1]
        removal_command = ["bash", "-c", block.partition("\n\n")[2]]
        work_directory = self.enterContext(tempfile.TemporaryDirectory())
        result = subprocess.run(removal_command, cwd=work_directory, env=environment, capture_output=True)
        self.assertNotEqual(result.returncode, 0, "the removal succeeded without a key file")
        export_command = ["openssl", "pkey", "-in", directory / "first.pem", "-pubout", "-out", "first.pub"]
        subprocess.run(export_command, cwd=work_directory, check=True)
        for _ in range(2):
            subprocess.check_output(removal_command, cwd=work_directory, env=environment)
            self.assertEqual(json.loads(client.get("keys/herald/signing").value)["keys"], [older_key, newer_key])
